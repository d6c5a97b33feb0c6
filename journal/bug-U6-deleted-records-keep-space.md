# Deleting all records returns no space in a volume with many outcomes (minor)

Model-written. Found by a model that tested storage. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/storage/deleted-records-keep-space.py`. Commit e2a1f83 in the history has a fix that is not applied: it is not linted, and the reproductions passed only on an earlier state of it.

**Promise:** O21.

**Steps:** commit 30,000 adds to one counter, and store 3,000 records of 7 KB in the same volume. Delete the 3,000 records.

**Expected:** 21 MB of the 25 MB of tables return within seconds.
**Got:** after 45 s, no byte has returned.

**Repeated:** 2 of 2. Control (without the adds): the tables shrink to 20 KB.

**Cause:** `space_reclaimer.cc:112` divides the deletions by `RangeSize::cell_count` (`cell_database.cc:461-466`), which includes the stored outcomes of at least 24 hours. So "an eighth of their records" is really an eighth of records plus outcomes. Each deleting transaction adds an outcome, too. By reading, a full disk would then stay full.
