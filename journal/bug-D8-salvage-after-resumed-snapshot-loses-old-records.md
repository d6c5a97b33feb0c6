# A resumed snapshot deletes old records that `accept-loss` then lacks

Model-written. Found by a model that tested storage. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/storage/salvage-after-resumed-snapshot-loses-old-records.py`. No fix has been merged.

**Promise:** O13. maintenance.md says that a record "may have an earlier value".

**Steps:** North holds 1,000 records. After an outage it starts a snapshot, crashes, misses overwrites of 200 records beyond the log retention, and resumes. South is lost before North is in sync. Run `declare-lost` and `accept-loss`.

**Expected:** all 1,000 exist; they were created before the stated lost period, and never deleted.
**Got:** 180 are absent.

**Repeated:** 3 of 3. Control (North is not interrupted): 0 absent.

**Cause:** resumed chunks omit every cell above the old checkpoint's `max_version` (`gap_fetcher.cc:190`), although the target's log lacks the writes that it missed meanwhile. `finish_staging` then drops the old generation (`replica.cc:310`), which held their last values. They exist nowhere in North until a second whole snapshot ends (see `resumed-snapshot-is-fetched-twice`). `open_lost_period` (`replica.cc:337`) still starts the period at the checkpoint.
