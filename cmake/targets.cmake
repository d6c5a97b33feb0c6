# Builds the .cc files of the current directory, except main.cc, as library twinstore_<name>.
# The remaining arguments are its dependencies.
function(add_twinstore_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  if(sources)
    add_library(twinstore_${name} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(twinstore_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(twinstore_${name} ${scope}
    $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src> $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}>)
  target_link_libraries(twinstore_${name} ${scope} ${ARGN})
endfunction()

# Builds the .cc files of the current directory as GoogleTest program <name>_test.
# The remaining arguments are its dependencies.
include(GoogleTest)
function(add_twinstore_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 600)
endfunction()

# Adds the unittest cases of the current directory's test_*.py files as the tests <suite>.MODULE.CLASS.METHOD.
# LAUNCHER is a command that runs each of them.
function(add_python_tests suite)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" PROCESSORS LAUNCHER)
  set(python_path ${CMAKE_CURRENT_SOURCE_DIR}:${PROJECT_SOURCE_DIR}/clients/python)
  configure_file(${PROJECT_SOURCE_DIR}/cmake/python_tests.cmake.in python_tests.cmake @ONLY)
  set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_BINARY_DIR}/python_tests.cmake)
endfunction()

# Adds a test that runs a script of the current directory that uses tests/support/lab_fixture.py.
# The remaining arguments are the script's, and then those of add_test.
function(add_script_test name script)
  add_test(NAME ${name} WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
    COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${script} ${ARGN})
  set_tests_properties(${name} PROPERTIES PROCESSORS 2 TIMEOUT 600
    ENVIRONMENT PYTHONPATH=tests/support:tests/regression:clients/python)
endfunction()
