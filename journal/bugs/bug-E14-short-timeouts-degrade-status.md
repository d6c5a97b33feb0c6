# One client's short timeouts made status critical

Model-written. Found by the audit, and by a model that tested earlier suspicions.

**Symptom:** one client committed with a 5 ms timeout over a 10 ms link. Status was `HEALTH_CRITICAL` with `COUNTERS_REFUSED`, although every other commit succeeded.

**Cause:** status counted every missed deadline as a failure of the cluster.

**Fix:** nodes also report the requests that failed with a timeout of under about 400 ms, and the commits that succeeded with a longer one. While there are such commits,
status omits the former. Ignoring them always was rejected: a stalled cluster whose clients all use short timeouts would be reported as healthy.
Requiring that half of the timeout had elapsed failed, because a commit's steps give up earlier.
The metrics and the dashboard's error rate still count them. The audit no longer pauses its short timeouts.

**Test:** `ServiceStatusTest.ShortTimeoutsLowerHealthOnlyWhileNoOtherCommitSucceeds`.

**Cost:** a latency between some clients' short timeouts and the others' long ones does not lower health. Without any commit with a long timeout, one client still can.

**Still open:** without such a commit, nothing tells one client's timeout that is too short from a cluster that is too slow for all its clients. Requiring a second sign, such as a long queue, was considered and not built: it would report a cluster as serving while every commit fails. A fix needs commits that the cluster sends itself.

`known/short_timeouts_lower_idle_health` shows it.

**Failed attempt, undone.** After such a failure, the node sent an empty commit with a timeout of 400 ms, and reported the failures only if that failed too.
The script passed. But a model that tested the change raised the round trip to 220 ms under counters with a timeout of 200 ms: every commit failed, and status said `HEALTH_OK`.
The probe would also miss lock waits and slow reads. That false reassurance is worse than the false alarm. The two cases give a node the same evidence,
all requests failing at a timeout below the commit latency, so only a stated minimum timeout could separate them.

**The cause is now named.** The finding's action said that the cluster was overloaded or a record contended, which was false here. It now also names a short timeout,
and the counters' message says how many failures had one. Health is still lowered, as `docs/monitoring.md` promises when over 1% of the requests fail.
Omitting timeouts below the lowest round trip that a node has measured was considered and not built: nodes that restart on a slowed link would report `HEALTH_OK` while every commit fails.
