# With ascending transaction ids, outcomes are never dropped, and the volume stops taking writes

Model-written. Found by a model that tested long-running clusters. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/aging/expired_outcomes_fill_volume.py`. No fix has been merged.

**Promises:** B16, O21. `data-modelling.md:59` recommends ids made of receipt numbers.

**Steps:** add to the same ten counters at a constant rate, with ids `receipt-000000001` and so on, on 600 MiB disks. No fault is injected. `clock_shim.c` advances all clocks equally; 10 KB outcomes stand for many small ones.

**Expected:** space levels off after 27 hours.
**Got:** it grows linearly. At hour 81 or 82 the volume is `VOLUMES_FULL`, and commits get `resource_exhausted`. It is still full 28 hours after all its records were deleted.

**Repeated:** 3 of 3. Control (random ids): 134 to 186 MiB through 100 hours.

**Cause:** only a compaction drops an outcome (`rocksdb_options.cc:37`), and periodic ones are off (`:209-210`). A last-level table of old ids overlaps no new write, so none reaches it. `space_reclaimer.cc` counts only explicit deletions. With ids that ascend per counter, this would need a whole table of one counter's outcomes (not tried).

**Same mistake:** by reading, rebuilds (`cell_export.cc`) and `backup create` copy the expired outcomes.
