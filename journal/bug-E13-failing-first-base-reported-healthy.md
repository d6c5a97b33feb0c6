# A backup whose first base always fails restores nothing, and nobody is alerted

Model-written. Found by a model that tested monitoring. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/monitoring/failing_first_base_reported_healthy.py`. No fix has been merged.

**Promises:** R20, M4 (`BACKUP_BEHIND`: "cannot restore the last 5 minutes").

**Steps:** run `backup follow` on a store that takes the small segments but not the base's objects. The script uses `RLIMIT_FSIZE`, for a store that is too small. It takes 5.5 minutes.

**Got:** after 325 s and 81 failed attempts: `HEALTH_OK`, no post, no Prometheus alert, and no age. `follow` keeps running. Only the text status says "has no restorable moment yet", as for a base in progress.
**Expected:** a finding.

**Repeats:** 2 of 2. Control (no limit): restorable.

**Cause:** `health_findings.cc:364-365` uses `saved_version` until a base exists, without a time limit. `backup_follower.cc:164-165` retries the base for ever, and line 224 reports neither its errors nor its progress. `alerts.yml` has no rule for a backup without an age.

**Same mistake (by reading):** a failing periodic base is not reported either.
