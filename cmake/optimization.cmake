# How the program twinstore is linked. journal/decisions/build-flags.md has the measurements.
if(TWINSTORE_SANITIZERS)
  return()
endif()

# Static archives save the calls through the PLT and to __tls_get_addr(). As whole archives they define every symbol, so
# the linker drops the shared libraries. OpenSSL stays shared, for its updates.
foreach(name jemalloc_pic protobuf rocksdb xxhash)
  find_library(${name}_archive lib${name}.a REQUIRED)
  target_link_options(twinstore PRIVATE -Wl,--whole-archive,${${name}_archive},--no-whole-archive)
  string(REPLACE _pic "" name ${name})
  install(FILES /usr/share/doc/lib${name}-dev/copyright DESTINATION share/doc/twinstore/licenses RENAME ${name}
    COMPONENT server OPTIONAL)
endforeach()
target_link_options(twinstore PRIVATE LINKER:--as-needed,--gc-sections)
target_link_libraries(twinstore PRIVATE bz2 gflags lz4 snappy z)

# ThinLTO covers the libraries that a commit passes through. Their objects also hold machine code, which all other
# programs link at the usual speed.
option(TWINSTORE_LTO "Link twinstore with ThinLTO. Turn it off for faster incremental builds." ON)
if(TWINSTORE_LTO)
  foreach(name proto common disk storage cluster replication transaction admission net node)
    target_compile_options(twinstore_${name} PRIVATE -flto=thin -ffat-lto-objects)
  endforeach()
  target_link_options(twinstore PRIVATE -flto=thin LINKER:--fat-lto-objects
    LINKER:--thinlto-cache-dir=${PROJECT_BINARY_DIR}/lto-cache,--thinlto-cache-policy=cache_size_bytes=500m)
endif()
