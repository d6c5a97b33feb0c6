# The commands register themselves from static initializers, so they are not put in a library.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(twinstore ${sources})
target_link_libraries(twinstore PRIVATE
  twinstore_allocator twinstore_backup twinstore_controller twinstore_etcd twinstore_net twinstore_node twinstore_storage)
