# Earlier small restores make a recovery into a new cluster stop halfway

Model-written. Found by a model that tested long-running clusters. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/aging/restore_history_blocks_restore.py`. No fix has been merged.

**Promises:** R4, R6, R7 ("a rerun continues"). I found the limit in no document.

**Steps:** restore 30 single records, and then create a backup. Restore that into a new cluster, by 50 office prefixes.

**Expected:** every restore exits with 0.
**Got:** the 35th exits with 3: "the descriptions of the last day's 35 restores would exceed the limit of 131072 bytes. ... Run it again to continue". A restore of all keys is then refused too.

**Repeated:** 2 of 2. Control (without the 30 restores): passes.

**Cause:** each restore from another cluster stores its own copy of the backup's restore history (`restore_source.cc:34`; `restore_changes.cc:68` clears it only for the same cluster). The size is the product of both counts, and `restore_changes.cc:72` refuses beyond 128 KiB. By reading, no command clears the history, so the recovery waits 27 hours.

**Same mistake:** `moment_source.cc:33`. By calculation, 190 offices fail after 5 earlier restores, and about 1,000 restores in one cluster block all others for a day.
