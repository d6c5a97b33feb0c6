Model-written.

# `backup create` overwrote an S3 backup that lacked its catalog (LD5, SE4)

| | |
|---|---|
| Found by | A model-written tester. |
| Symptom | Two runs replaced `spare-catalog` and deleted the chunks of a repairable backup. `backup follow` also left an existing directory's mode as it was. |
| Cause | Each command had its own check: `create` looked only at directories, and `follow` only for segments. Only the first set the mode. |
| Fix | `Repository` makes one check before the first catalog, for both commands and both stores: the location is empty. It also reads the spare directly, because a listing may omit it. `create_location()` sets the mode. |
| Cost | A new backup refuses an S3 path, and a new follower a directory, that holds other objects. Existing backups are not affected. |
| Tests | `RepositoryTest.NewBackupNeedsAnEmptyLocationInEveryKindOfStore`, `NewBackupMakesAnExistingDirectoryPrivate`, `test_backup_without_its_catalog_is_not_overwritten`. |
