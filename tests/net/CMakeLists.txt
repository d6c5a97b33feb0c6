add_twinstore_test(net twinstore_net)
target_compile_definitions(net_test PRIVATE TWINSTORE_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
