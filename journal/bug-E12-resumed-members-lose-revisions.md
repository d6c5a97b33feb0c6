# One rolled-back etcd member ends failover, while status is healthy

Model-written. Found by a model that tested earlier suspicions. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/known/resumed_members_lose_revisions.py`. No fix has been merged.

**Promises:** F20, M8.

**Steps:** South's controllers miss a revision, and North's crash. The other three etcd processes restart under running controllers, the witness's on an older image. North's controllers return. Then North loses power.

**Got:** The quorum resumes at the older revision. Status says `HEALTH_OK` and `isFailoverReady`, yet `token create` fails. After North's loss nothing commits for 35 s; `MAP_CONFLICT` shows only then.

**Expected:** Failover.

**Repeated:** 3 of 3. Control: exit 0.

**Cause:** `src/controller/etcd/start_policy.cc:95` trusts the log of a running controller, and `supervisor.cc:343` accepts a lower revision than it had stored. North's members then rejoin on their own data; the logs suggest that the members' states differ.
