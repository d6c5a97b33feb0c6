# B50: an interrupted quarantine blocks `backup follow`

Model-written. Found by a model that tested the fixes of continuous backup.

**Shown.** After a kill between the copy and the removal of a damaged segment, every start failed with "File exists". So did equal damage at one index twice.

**Cause.** `quarantine_message` created the copy exclusively, under a name that depends only on the index and the bytes.

**Fix.** It accepts an existing copy with equal bytes, and adds a random suffix if the bytes differ. Chunks use the same rule.

**Cost.** One more read in that case.

**In a full directory.** The copy failed, so `follow` exited before it could delete expired objects. A directory now makes the copy as a hard link. If the damage also discards a base, the start cannot write the catalog; it then deletes the expired objects and retries. `test_shorter_retention_frees_a_full_directory_with_a_damaged_segment` shows it.

**Test.** `RepositoryTest.QuarantineAcceptsAnExistingCopyOnlyIfItIsEqual`.
