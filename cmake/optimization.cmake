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

option(TWINSTORE_LTO "Optimize twinstore with ThinLTO and a profile. Turn it off for faster incremental builds." ON)
set(TWINSTORE_PROFILE_DIRECTORY "" CACHE PATH "Makes twinstore record a profile there; see scripts/update-profile.")
set(commit_path_libraries proto common disk storage cluster replication transaction admission net node)
list(TRANSFORM commit_path_libraries PREPEND twinstore_)
# A local function's name in the profile must not depend on the checkout's path.
set(profile_options "SHELL:-mllvm -static-func-full-module-prefix=false")

if(TWINSTORE_PROFILE_DIRECTORY)
  foreach(library ${commit_path_libraries})
    target_compile_options(${library} PRIVATE -fprofile-generate=${TWINSTORE_PROFILE_DIRECTORY} ${profile_options}
      "SHELL:-mllvm -vp-counters-per-site=4")
    target_link_options(${library} INTERFACE -fprofile-generate)
  endforeach()
elseif(TWINSTORE_LTO)
  # Objects with different profiles cannot be linked, so a new profile must change each compiler command.
  set(profile ${PROJECT_SOURCE_DIR}/cmake/twinstore.profdata)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${profile})
  file(MD5 ${profile} profile_hash)
  # The objects also hold machine code, which all other programs link at the usual speed. A function that has changed
  # since the profile was recorded is compiled without it, and LLVM would warn of each.
  foreach(library ${commit_path_libraries})
    target_compile_options(${library} PRIVATE -flto=thin -ffat-lto-objects
      -fprofile-use=${profile} -DTWINSTORE_PROFILE_HASH=${profile_hash} ${profile_options} -Wno-backend-plugin)
  endforeach()
  target_link_options(twinstore PRIVATE -flto=thin LINKER:--fat-lto-objects
    LINKER:--thinlto-cache-dir=${PROJECT_BINARY_DIR}/lto-cache,--thinlto-cache-policy=cache_size_bytes=500m)
endif()
