# /metrics accepts a token with prefixes

Model-written. Found by a model that tested tokens and input limits. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/guards/metrics-accepts-prefix-token.py`. No fix has been merged.

**Promise:** X6 (only the record API, `GetStatus` and `GetStatistics`). Minor: it shows little that those two calls do not.

**Steps:** `GET /metrics` with a reader token limited to `north/office17/`.

**Got:** 200 with all metrics. **Expected:** 403.

**Repeats:** 3 of 3. Control (`ListEvents`): 403.

**Cause:** `accept_metrics_request` (`api_service.cc:196-201`) authenticates, but omits the prefix check of line 248.
