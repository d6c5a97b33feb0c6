add_twinstore_test(monitoring twinstore_sim)

add_test(NAME monitoring.alert_rules COMMAND promtool test rules alerts_test.yml first_scrub_alerts_test.yml
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
add_test(NAME monitoring.example_config
  COMMAND promtool check config --syntax-only ${PROJECT_SOURCE_DIR}/deploy/prometheus/prometheus.yml)
add_python_tests(monitoring)
add_test(NAME monitoring.dashboard COMMAND ${LAB_TEST_LAUNCHER} node ${PROJECT_SOURCE_DIR}/web/test/dashboard.test.js)
set_tests_properties(monitoring.dashboard PROPERTIES ${HEAVY_TEST_PROPERTIES} COST 200 TIMEOUT 600 ENVIRONMENT_MODIFICATION
  "PATH=path_list_prepend:${CMAKE_RUNTIME_OUTPUT_DIRECTORY};PYTHONPATH=set:${PROJECT_SOURCE_DIR}/tests/api")
