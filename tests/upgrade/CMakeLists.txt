# The archived clusters have fixed addresses.
add_python_tests(upgrade PROCESSORS 2 LAUNCHER ${PROJECT_SOURCE_DIR}/tests/support/isolate-network)
