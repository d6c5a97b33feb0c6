add_twinstore_test(storage twinstore_node twinstore_storage twinstore_net PROPERTIES ${REAL_DISK_PROPERTIES} COST 5)
