add_twinstore_library(sim twinstore_node twinstore_controller twinstore_etcd twinstore_backup twinstore_check twinstore_storage)

# blocking_process.cc replaces these functions in its threads.
file(STRINGS blocking_process.cc wrapper_lines REGEX "^WRAP_FUNCTION")
list(TRANSFORM wrapper_lines REPLACE "^[^\"]*\"([^\"]*)\".*" "LINKER:--wrap=\\1")
target_link_options(twinstore_sim PUBLIC ${wrapper_lines})
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS blocking_process.cc)

foreach(directory cluster replication replication/pacing transaction transaction/partner transaction/snapshot scan feed admission node
    controller client import upgrade/node upgrade/replication upgrade/transaction transaction/staging)
  file(GLOB sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${directory}/*.cc)
  list(APPEND simulated_sources ${sources})
endforeach()
file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(APPEND simulated_sources ${sources})
add_custom_command(OUTPUT probe_names.inc
  COMMAND ${CMAKE_COMMAND} -DOUTPUT=probe_names.inc "-DSOURCES=${simulated_sources}"
          -P ${CMAKE_CURRENT_SOURCE_DIR}/list_probes.cmake
  DEPENDS ${simulated_sources} list_probes.cmake VERBATIM)
target_sources(twinstore_sim PRIVATE probe_names.inc)
target_include_directories(twinstore_sim PRIVATE ${CMAKE_CURRENT_BINARY_DIR})

add_executable(twinstore-sim main.cc)
target_link_libraries(twinstore-sim PRIVATE twinstore_sim)
if(NOT TWINSTORE_SANITIZERS)
  target_link_libraries(twinstore-sim PRIVATE PkgConfig::jemalloc)
endif()
