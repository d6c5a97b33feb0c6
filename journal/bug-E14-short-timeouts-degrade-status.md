# One client's short timeouts made status critical

Model-written. Found by the audit, and by a model that tested earlier suspicions.

**Symptom:** one client committed with a 5 ms timeout over a 10 ms link. Status was `HEALTH_CRITICAL` with `COUNTERS_REFUSED`, although every other commit succeeded.

**Cause:** status counted every missed deadline as a failure of the cluster.

**Fix:** nodes also report the requests that failed with a timeout of under about 400 ms, and the commits that succeeded with a longer one. While there are such commits,
status omits the former. Ignoring them always was rejected: a stalled cluster whose clients all use short timeouts would be reported as healthy.
Requiring that half of the timeout had elapsed failed, because a commit's steps give up earlier.
The metrics and the dashboard's error rate still count them. The audit no longer pauses its short timeouts.

In an idle cluster no such commit exists (`known/short_timeouts_lower_idle_health`). So after such a failure the node sends a probe commit: a transaction without keys,
in the failed commit's volumes, with a timeout of 400 ms. It reports those failures only for 5 s after a probe has failed.

**Tests:** `ShortTimeoutsLowerHealthOnlyWhileNoOtherCommitSucceeds`, whose stall now outlasts the probe, and `TimeoutsBelowTheCommitLatencyDoNotLowerTheHealthOfAnIdleCluster`.
`L3LogDecidesNothingBeforeItsEpochStartCommits` does not count the probe's decision.

**Cost:** a latency between the clients' timeouts and 400 ms does not lower health, and a stall that only short timeouts show is reported about 0.5 s later.
While such requests fail, a node commits up to four empty transactions per second.
