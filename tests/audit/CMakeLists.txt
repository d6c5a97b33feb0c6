find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
add_test(NAME Audit.ShortScenarioAndCorruptedHistories
  COMMAND ${LAB_TEST_LAUNCHER} ${Python3_EXECUTABLE} ${CMAKE_CURRENT_SOURCE_DIR}/test_audit.py)
set_tests_properties(Audit.ShortScenarioAndCorruptedHistories PROPERTIES ${HEAVY_TEST_PROPERTIES} TIMEOUT 900 LABELS drill
  ${REAL_DISK_PROPERTIES})
set_property(TEST Audit.ShortScenarioAndCorruptedHistories APPEND PROPERTY ENVIRONMENT
  PYTHONPATH=${PROJECT_SOURCE_DIR}/audit TWINSTORE_LAB=$<TARGET_FILE:twinstore-lab>)
