add_twinstore_test(api twinstore_backup twinstore_client twinstore_controller twinstore_node)

# These drive the programs and client libraries as a user would; most classes start a lab cluster.
# A backup case mostly waits for its follower, so each gets its own lab, and they run in parallel.
add_python_tests(api
  SEPARATE_CASES "^test_(backup(_repository_faults|_retention|_rollback)?|continuous_backup|restore_after_rollback)[.]"
  LONG_TESTS "^test_(backup|backup_across_restarts|hardware_changes|s3_backup|status|client_network)[.]" HEAVY_TESTS "^test_resource_limits[.]")
