add_twinstore_test(workload twinstore_workload twinstore_bench)
target_compile_definitions(workload_test PRIVATE SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
