Model-written.

# A killed restore left records unencrypted, and a backup's directory could stay public

| | |
|---|---|
| Found by | A model that read the code. |
| Symptom | `restore`, `history` and `undo` sorted a continuous backup's changes in plain files, which a killed command left behind. `backup create` kept mode 0755 on an existing directory. The follower's unit allowed core dumps. |
| Cause | RocksDB ran on the default environment. Only a directory that the command created got mode 0700. |
| Fix | RocksDB's encrypted environment, with AES-256 in counter mode under a key that exists only in memory. A new backup sets its directory's mode if it may. The unit has `LimitCORE=0`. |
| Tests | `FilesHoldNoPlainKeyOrValue`, `test_existing_directory_becomes_private`. |
| Cost | The encryption of the sorted changes, which was not measured. A killed command's directory still takes space until it is deleted. |
