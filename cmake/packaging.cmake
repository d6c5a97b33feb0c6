include(CMakePackageConfigHelpers)

# Component `server` is the Debian package.
install(TARGETS twinstore RUNTIME DESTINATION bin COMPONENT server)
install(DIRECTORY deploy/systemd/ DESTINATION lib/systemd/system COMPONENT server)
install(FILES deploy/twinstore.sysusers DESTINATION lib/sysusers.d RENAME twinstore.conf COMPONENT server)
install(DIRECTORY deploy/ DESTINATION share/twinstore COMPONENT server
  FILES_MATCHING PATTERN "*.toml" PATTERN "*.yml" PATTERN debian EXCLUDE PATTERN systemd EXCLUDE)
install(DIRECTORY docs/ DESTINATION share/doc/twinstore COMPONENT server)
install(DIRECTORY proto/twinstore/v1 DESTINATION share/twinstore/proto/twinstore COMPONENT server)

# Component `client` provides find_package(Twinstore) and the target Twinstore::client.
foreach(name client net common proto)
  # An application may link them into a shared library.
  set_target_properties(twinstore_${name} PROPERTIES EXPORT_NAME ${name} POSITION_INDEPENDENT_CODE ON)
  list(APPEND installed_archives $<TARGET_FILE:twinstore_${name}>)
  target_compile_features(twinstore_${name} PUBLIC cxx_std_20)
  install(TARGETS twinstore_${name} EXPORT TwinstoreTargets
    ARCHIVE DESTINATION lib COMPONENT client INCLUDES DESTINATION include/twinstore)
endforeach()
add_test(NAME packaging.client_links_into_shared_library COMMAND ${CMAKE_CXX_COMPILER} -shared -fuse-ld=lld-22
  -Wl,--whole-archive ${installed_archives} -Wl,--no-whole-archive -o client_link_test.so)
# The two clients, the event loop and HTTP client that an asynchronous one runs on, and what these headers include.
set(public_headers client/blocking_client.h client/client.h client/client_config.h client/transaction.h
  client/blocking_transaction.h client/snapshot.h client/transaction_context.h
  client/busy_retry.h net/event_loop.h net/http_client.h net/tls_context.h common/connect_protocol.h common/http.h
  common/ids.h common/message_codec.h common/result.h common/runtime.h common/tls_files.h)
foreach(header ${public_headers})
  cmake_path(GET header PARENT_PATH directory)
  install(FILES src/${header} DESTINATION include/twinstore/${directory} COMPONENT client)
endforeach()
install(DIRECTORY ${PROJECT_BINARY_DIR}/proto/twinstore/v1
  DESTINATION include/twinstore/twinstore COMPONENT client FILES_MATCHING PATTERN "*.h")
add_test(NAME packaging.installed_headers_compile COMMAND sh -ec "rm -rf client_install
  ${CMAKE_COMMAND} --install . --component client --prefix client_install; cd client_install/include/twinstore
  printf '#include <%s>\\n' */*.h | ${CMAKE_CXX_COMPILER} -std=c++20 -fsyntax-only -I . -x c++ -")
install(EXPORT TwinstoreTargets NAMESPACE Twinstore:: DESTINATION lib/cmake/Twinstore COMPONENT client)
write_basic_package_version_file(TwinstoreConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/TwinstoreConfig.cmake ${PROJECT_BINARY_DIR}/TwinstoreConfigVersion.cmake
  DESTINATION lib/cmake/Twinstore COMPONENT client)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME twinstore)
set(CPACK_PACKAGE_CONTACT "Twinstore project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Transactional record store mirrored across two sites")
set(CPACK_PACKAGE_DESCRIPTION "Storage node, controller and command-line client, with systemd units.")
set(CPACK_INSTALL_CMAKE_PROJECTS "${PROJECT_BINARY_DIR};Twinstore;server;/")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# The units reload through /bin/kill, which is in procps.
set(CPACK_DEBIAN_PACKAGE_DEPENDS "procps, systemd | systemd-standalone-sysusers")
# Only controllers need etcd. They edit its write-ahead log, so they run no other series than 3.4 and 3.5.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "etcd-server (>= 3.4)")
set(CPACK_DEBIAN_PACKAGE_BREAKS "etcd-server (<< 3.4), etcd-server (>= 3.6~)")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/deploy/debian/postinst ${PROJECT_SOURCE_DIR}/deploy/debian/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
