add_twinstore_test(backup twinstore_backup PROPERTIES COST 25)
