include(CMakePackageConfigHelpers)

# Component `server` is the Debian package twinstore. twinstore-lab runs the twinstore in its own directory.
install(TARGETS twinstore twinstore-lab RUNTIME DESTINATION bin COMPONENT server)
install(DIRECTORY deploy/systemd/ DESTINATION lib/systemd/system COMPONENT server)
install(FILES deploy/twinstore.sysusers DESTINATION lib/sysusers.d RENAME twinstore.conf COMPONENT server)
install(DIRECTORY deploy/ DESTINATION share/twinstore COMPONENT server
  PATTERN debian EXCLUDE PATTERN systemd EXCLUDE PATTERN twinstore.sysusers EXCLUDE)
# The clients' build commands find the messages in ../../proto, as in a checkout.
install(DIRECTORY clients DESTINATION share/twinstore COMPONENT server
  PATTERN compile PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE
  PATTERN build EXCLUDE PATTERN dist EXCLUDE PATTERN node_modules EXCLUDE PATTERN __pycache__ EXCLUDE
  PATTERN "*.egg-info" EXCLUDE PATTERN ".*" EXCLUDE)
install(DIRECTORY proto/twinstore/v1 DESTINATION share/twinstore/proto/twinstore COMPONENT server)
# The manual has the same neighbours as in a checkout, so that its relative links resolve.
install(DIRECTORY docs DESTINATION share/doc/twinstore COMPONENT server)
install(FILES README.md CHANGELOG.md DESTINATION share/doc/twinstore COMPONENT server)
set(manual_links ${PROJECT_BINARY_DIR}/manual_links)
file(MAKE_DIRECTORY ${manual_links})
file(CREATE_LINK ../../twinstore ${manual_links}/deploy SYMBOLIC)
file(CREATE_LINK ../../twinstore/clients ${manual_links}/clients SYMBOLIC)
file(CREATE_LINK ../../twinstore/proto ${manual_links}/proto SYMBOLIC)
install(DIRECTORY ${manual_links}/ DESTINATION share/doc/twinstore COMPONENT server)
add_test(NAME packaging.documented_paths_are_installed COMMAND sh -ec "rm -rf server_install
  ${CMAKE_COMMAND} --install . --component server --prefix server_install/usr; cd server_install
  paths=$(grep -rIohE '/usr/(bin|share|share/doc)/twinstore[[:alnum:]_./-]*' usr/share/doc/twinstore/docs usr/lib/systemd)
  links=$(grep -rIohE '[.][.]/(clients|deploy|proto/twinstore/v1|CHANGELOG)[[:alnum:]_./-]*' usr/share/doc/twinstore/docs)
  ls -d $(printf '.%s ' $paths) $(printf 'usr/share/doc/twinstore/docs/%s ' $links) >/dev/null
  cd ..; rm -r server_install")

# Component `client` is the package libtwinstore-dev. It provides find_package(Twinstore) and the target Twinstore::client.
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
# Compiles every installed header, followed by the C++ example of the manual.
add_test(NAME packaging.installed_headers_compile COMMAND sh -ec "rm -rf client_install
  ${CMAKE_COMMAND} --install . --component client --prefix client_install; cd client_install/include/twinstore
  printf '#include <%s>\\n' */*.h >example.cc
  sed -n '/^```cpp/,/^```/p' ${PROJECT_SOURCE_DIR}/docs/clients.md | grep -v '^```' >>example.cc
  grep -q 'int main' example.cc
  ${CMAKE_CXX_COMPILER} -std=c++20 -fsyntax-only -I . example.cc")
install(EXPORT TwinstoreTargets NAMESPACE Twinstore:: DESTINATION lib/cmake/Twinstore COMPONENT client)
write_basic_package_version_file(TwinstoreConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/TwinstoreConfig.cmake ${PROJECT_BINARY_DIR}/TwinstoreConfigVersion.cmake
  DESTINATION lib/cmake/Twinstore COMPONENT client)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME twinstore)
set(CPACK_PACKAGE_CONTACT "Twinstore project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Transactional record store mirrored across two sites")
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_ALL server client)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)

set(CPACK_DEBIAN_SERVER_PACKAGE_NAME twinstore)
set(CPACK_DEBIAN_SERVER_DESCRIPTION "Storage node, controller and command-line client, with systemd units.
Also has the local test cluster, the manual, and the Python, TypeScript and Java clients.")
set(CPACK_DEBIAN_SERVER_PACKAGE_SECTION database)
set(CPACK_DEBIAN_SERVER_PACKAGE_SHLIBDEPS ON)
# The units reload through /bin/kill, which is in procps.
set(CPACK_DEBIAN_SERVER_PACKAGE_DEPENDS "procps, systemd | systemd-standalone-sysusers")
# Only controllers need etcd. They edit its write-ahead log, so they run no other series than 3.4 and 3.5.
set(CPACK_DEBIAN_SERVER_PACKAGE_RECOMMENDS "etcd-server (>= 3.4)")
set(CPACK_DEBIAN_SERVER_PACKAGE_BREAKS "etcd-server (<< 3.4), etcd-server (>= 3.6~)")
set(CPACK_DEBIAN_SERVER_PACKAGE_CONTROL_EXTRA
  ${PROJECT_SOURCE_DIR}/deploy/debian/postinst ${PROJECT_SOURCE_DIR}/deploy/debian/prerm)
set(CPACK_DEBIAN_SERVER_PACKAGE_CONTROL_STRICT_PERMISSION ON)

set(CPACK_DEBIAN_CLIENT_PACKAGE_NAME libtwinstore-dev)
set(CPACK_DEBIAN_CLIENT_DESCRIPTION "C++ client: static libraries, headers and CMake configuration.")
set(CPACK_DEBIAN_CLIENT_PACKAGE_SECTION libdevel)
# The dependencies of TwinstoreConfig.cmake, and tl::expected for common/result.h.
set(CPACK_DEBIAN_CLIENT_PACKAGE_DEPENDS "libabsl-dev, libboost-json1.81-dev, libboost1.81-dev, libexpected-dev, \
libfmt-dev, libprotobuf-dev, libspdlog-dev, libssl-dev, libtomlplusplus-dev, libxxhash-dev, pkg-config")
include(CPack)
