add_twinstore_test(monitoring twinstore_sim)

add_test(NAME monitoring.alert_rules COMMAND promtool test rules alerts_test.yml first_scrub_alerts_test.yml
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
add_test(NAME monitoring.example_config
  COMMAND promtool check config --syntax-only ${PROJECT_SOURCE_DIR}/deploy/prometheus/prometheus.yml)
add_test(NAME monitoring.cluster COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/test_monitoring.py --verbose)
add_test(NAME monitoring.dashboard COMMAND node ${PROJECT_SOURCE_DIR}/web/test/dashboard.test.js)
set_tests_properties(monitoring.cluster monitoring.dashboard PROPERTIES TIMEOUT 600 PROCESSORS 4 ENVIRONMENT_MODIFICATION
  "PATH=path_list_prepend:${CMAKE_RUNTIME_OUTPUT_DIRECTORY};PYTHONPATH=set:${PROJECT_SOURCE_DIR}/tests/api")
