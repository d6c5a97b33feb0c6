# An interrupted snapshot is finished, discarded and fetched again (minor)

Model-written. Found by a model that tested storage. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/storage/resumed-snapshot-is-fetched-twice.py`. No fix has been merged.

**Promises:** F15, F14.

**Steps:** North crashes 30 MB into the rebuild of a 100 MB volume. It misses 12 MB of overwrites; the log retention is 4 MiB. North restarts.

**Expected:** at most 120 MB cross the link after the restart.
**Got:** 186 and 187 MB, or 2.2 times the stored bytes in all.

**Repeated:** 2 of 2. Control (no missed write): 85 MB.

**Cause:** `gap_fetcher.cc:59-61` checks whether the entries after a staged checkpoint are available only if the staging has no cells. Otherwise it fetches the rest (`:189`), installs it (`:277`), only then learns that the log is trimmed, and starts a whole new snapshot (`:193`).

Installing the useless snapshot also deletes the old base (`replica.cc:310`), although its chunks omit every record written since its checkpoint.
