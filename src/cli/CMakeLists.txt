# The commands register themselves from static initializers, so they are not put in a library.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(twinstore ${sources})
target_link_libraries(twinstore PRIVATE
  twinstore_allocator twinstore_backup twinstore_controller twinstore_etcd twinstore_net twinstore_node twinstore_storage)

# Static archives save the calls through the PLT and to __tls_get_addr() (journal/decisions/build-flags.md). As whole
# archives they define every symbol, so the linker drops the shared libraries. OpenSSL stays shared, for its updates.
if(NOT TWINSTORE_SANITIZERS)
  foreach(name jemalloc_pic protobuf rocksdb xxhash)
    find_library(${name}_archive lib${name}.a REQUIRED)
    target_link_options(twinstore PRIVATE -Wl,--whole-archive,${${name}_archive},--no-whole-archive)
    string(REPLACE _pic "" name ${name})
    install(FILES /usr/share/doc/lib${name}-dev/copyright DESTINATION share/doc/twinstore/licenses RENAME ${name}
      COMPONENT server OPTIONAL)
  endforeach()
  target_link_options(twinstore PRIVATE LINKER:--as-needed,--gc-sections)
  target_link_libraries(twinstore PRIVATE bz2 gflags lz4 snappy z)
endif()
