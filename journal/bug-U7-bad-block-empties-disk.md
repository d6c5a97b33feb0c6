# One damaged byte empties a disk that is 62% full

Model-written. Found by a model that tested earlier suspicions. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/known/bad_block_empties_disk.py`. Commit e2a1f83 in the history has a fix that is not applied: it is not linted, and the reproductions passed only on an earlier state of it.

**Promises:** O18 (whose conditions admit it).

**Steps:** Change one byte of one value file, and let verification find it.

**Got:** 0 of 12 volumes keep their cells.

**Expected:** 11 of 12, as at 37% full.

**Repeated:** 3 of 3. Control: exit 0.

**Cause:** `src/storage/cell_recovery.cc:36-40` copies everything or nothing.
