# The archived clusters have fixed addresses.
add_python_tests(upgrade LAUNCHER ${PROJECT_SOURCE_DIR}/tests/support/isolate-network)
