include(GoogleTest)
enable_testing()

# Temporary files are in memory, because a sync of one test would wait for the writes of all others. A test of the disk
# itself sets REAL_DISK_PROPERTIES.
file(CONFIGURE OUTPUT test_environment.cmake CONTENT "set(ENV{TMPDIR} /dev/shm)\n")
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${PROJECT_BINARY_DIR}/test_environment.cmake)
set(REAL_DISK_PROPERTIES ENVIRONMENT TMPDIR=/tmp)

# CTest starts tests in descending order of COST, which is their approximate duration in seconds, while the sum of their
# PROCESSORS fits. An idle lab cluster takes up to one core, and its timeouts need another core to be free.
set(LAB_TEST_PROPERTIES PROCESSORS 2 COST 30 TIMEOUT 600)
set(LONG_TEST_COST 100)
# A test that saturates the CPUs that it gets.
set(HEAVY_TEST_PROPERTIES PROCESSORS 4 COST ${LONG_TEST_COST})
# Linux shares the CPUs equally among sessions, and each process of a lab has its own. In CTest's session, the clients of
# all tests together would get the share of one such process.
set(LAB_TEST_LAUNCHER setsid --wait)

# Builds the .cc files of the current directory as GoogleTest program <name>_test.
# The remaining arguments are its dependencies, and then PROPERTIES with those of each test.
function(add_twinstore_test name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "" PROPERTIES)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE ${ARG_UNPARSED_ARGUMENTS} GTest::gmock GTest::gtest_main)
  # On a busy machine, listing the tests can exceed the default timeout of 5 s.
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 300
    PROPERTIES TIMEOUT 600 ${ARG_PROPERTIES})
endfunction()

# Adds the unittest cases of the current directory's test_*.py files as the tests <suite>.MODULE.CLASS.METHOD. A class
# with a setUpClass is one test, unless SEPARATE_CASES matches. That option, LONG_TESTS and HEAVY_TESTS are regular
# expressions for these names without the suite. LAUNCHER is a command that runs each test.
function(add_python_tests suite)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "SEPARATE_CASES;LONG_TESTS;HEAVY_TESTS" LAUNCHER)
  foreach(option SEPARATE_CASES LONG_TESTS HEAVY_TESTS)
    if(NOT ARG_${option})
      set(ARG_${option} "^$")
    endif()
  endforeach()
  set(launcher ${LAB_TEST_LAUNCHER} ${ARG_LAUNCHER})
  set(python_path ${PROJECT_SOURCE_DIR}/tests/api:${PROJECT_SOURCE_DIR}/tests/support:${PROJECT_SOURCE_DIR}/clients/python)
  configure_file(${PROJECT_SOURCE_DIR}/cmake/python_tests.cmake.in python_tests.cmake @ONLY)
  set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_BINARY_DIR}/python_tests.cmake)
endfunction()

# Adds a test that runs a script of the current directory that uses tests/support/lab_fixture.py.
# The remaining arguments are the script's, and then those of add_test.
function(add_script_test name script)
  add_test(NAME ${name} WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
    COMMAND ${LAB_TEST_LAUNCHER} python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${script} ${ARGN})
  set_tests_properties(${name} PROPERTIES ${LAB_TEST_PROPERTIES}
    ENVIRONMENT PYTHONPATH=tests/support:tests/regression:clients/python)
endfunction()
