# The commands register themselves from static initializers, so they are not put in a library.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
set(revision_source ${CMAKE_CURRENT_BINARY_DIR}/source_revision.c)
add_custom_target(source_revision BYPRODUCTS ${revision_source}
  COMMAND ${CMAKE_COMMAND} -DSOURCE_DIRECTORY=${PROJECT_SOURCE_DIR} -DOUTPUT=${revision_source}
    -P ${PROJECT_SOURCE_DIR}/cmake/source_revision.cmake)
add_executable(twinstore ${sources} ${revision_source})
target_link_libraries(twinstore PRIVATE absl::time
  twinstore_allocator twinstore_backup twinstore_controller twinstore_etcd twinstore_net twinstore_node twinstore_storage)
