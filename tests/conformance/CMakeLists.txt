add_executable(conformance_driver drivers/cpp_main.cc drivers/cpp_policy_driver.cc drivers/cpp_lab_driver.cc)
target_link_libraries(conformance_driver PRIVATE twinstore_client)

add_python_tests(conformance LONG_TESTS "^test_lab[.]")
