add_twinstore_test(net twinstore_backup twinstore_client twinstore_controller twinstore_net PROPERTIES PROCESSORS 2 COST 10)
add_dependencies(net_test twinstore)
target_compile_definitions(net_test PRIVATE
  TWINSTORE_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}" TWINSTORE_EXECUTABLE="$<TARGET_FILE:twinstore>")
