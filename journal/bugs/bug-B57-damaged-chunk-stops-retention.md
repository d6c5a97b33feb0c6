# B57: in a full directory, a damaged chunk stopped retention

Model-written. Found by a model that tested the backup fixes.

**Symptom.** `backup follow` deleted nothing and saved nothing. Without a free inode, a damaged newest segment made it exit.

**Cause.** Without a usable base, the follower's `restorable_version_` was 0, and so was the end of the retention period. On tmpfs, the `link()` that quarantined an object needed an inode.

**Fix.** In a full directory, retention then counts from the last version of `list_intact_timelines`. The replacing base is still verified first. Quarantine uses `renameat2(RENAME_NOREPLACE)`, and the former methods if that fails.

**Tests.** `test_shorter_retention_frees_a_full_directory_with_damaged_chunks` and `regression.full_directory_blocks_follower.*`.

**Cost.** None.
