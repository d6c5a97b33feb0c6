cmake_minimum_required(VERSION 3.25)
project(Twinstore VERSION 0.3.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

set(TWINSTORE_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined")
if(TWINSTORE_SANITIZERS)
  add_compile_options(-fsanitize=${TWINSTORE_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${TWINSTORE_SANITIZERS})
endif()
add_compile_options(-gline-tables-only -fno-omit-frame-pointer)
add_link_options(-fuse-ld=lld-22)

include(cmake/dependencies.cmake)
include(cmake/targets.cmake)
include(cmake/tests.cmake)

add_subdirectory(proto)
# libstdc++ 12 calls its own deprecated functions in std::stable_sort.
add_compile_options(-Wall -Wextra -Werror -Wno-missing-designated-field-initializers -Wno-deprecated-declarations)
# Each directory depends only on those before it.
foreach(directory common disk storage cluster replication transaction scan feed admission net node controller client
    import backup cli)
  add_subdirectory(src/${directory})
endforeach()
add_subdirectory(lab)
add_subdirectory(bench)
add_subdirectory(sim)
add_subdirectory(tests)
add_subdirectory(bench/network)
include(cmake/optimization.cmake)
include(cmake/packaging.cmake)
