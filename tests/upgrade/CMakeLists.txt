add_test(NAME upgrade.test_released_data COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/test_released_data.py --verbose)
set_tests_properties(upgrade.test_released_data PROPERTIES TIMEOUT 600 PROCESSORS 4 ENVIRONMENT_MODIFICATION
  "PATH=path_list_prepend:${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")
