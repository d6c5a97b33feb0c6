add_twinstore_test(disk twinstore_disk PROPERTIES ${REAL_DISK_PROPERTIES})
