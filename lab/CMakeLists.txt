add_twinstore_library(lab twinstore_common)
# Each directory depends only on those before it.
foreach(directory check workload link cluster drills)
  add_subdirectory(${directory})
endforeach()

add_executable(twinstore-lab main.cc)
target_link_libraries(twinstore-lab PRIVATE twinstore_lab_drills twinstore_allocator)
