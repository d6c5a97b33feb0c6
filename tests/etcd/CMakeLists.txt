add_twinstore_test(etcd twinstore_etcd twinstore_lab_link PROPERTIES ${LAB_TEST_PROPERTIES})
