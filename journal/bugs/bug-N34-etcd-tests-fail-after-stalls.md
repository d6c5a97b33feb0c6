# N34: tests on real etcd members failed after a stall

Model-written. Found by a model that ran `etcd_test` while it paused the test process, its etcd processes or both for 0.2 to 2.5 s at random, as a busy disk does.

**Symptom.** 10 of 518 runs failed. In each, the supervisors had acted correctly.

| Cause | Fix |
|---|---|
| One event loop carries all five supervisors and the simulated nodes. After it stalled for 1 s, every controller and node seemed absent, and operators' commands were refused. | The supervisors' clock skips such stalls (`StallFreeRuntime`). So do the timeouts of `wait_until`, so a stall no longer shortens a window in which nothing may happen. |
| An election or a short loss of the quorum changed the scenario. A new leader may restart a rolled-back member, and a member may resume without a request to join. | The test sets its scenario up again, only if the term or the member's phase shows that this happened. |
| A request with an unknown outcome counted as a failure, or as a log entry. | Idempotent requests are repeated. The snapshot test writes until the applied index is high enough. |
| An election during a link cut chose a member in North, which South cannot reach. The fixture has no `Controller`, so nothing moved the leadership again. | `preferred_leader` returns it to the witness. |

**Test.** With the first three fixes and the same pauses, 0 of 1,381 runs failed. The fourth cause failed 2 of 60 further runs of `MemberIsRestartedAndReplacedDuringALinkCut`, and 0 of 110 after its fix.
With the fix of N33 reverted, the rule against a stale leader disabled, or etcd's history left uncompacted, the changed tests still fail.

**Review.** A second model found that three tests retried without evidence of a stall. They passed with two planted bugs that the old tests detect: etcd's history compacted one compaction late, and a member that resumes once beside a live quorum.
They now retry only after an election, a stall or a loss of the quorum, and fail with those bugs. Each passed 30 runs with pauses and 30 without.

**What remains.** With 26 tests at a time on 3 cores, 8 of 116 runs failed. One had the second cause and was then fixed. In six, a map update of 1 or 8 MiB did not commit in 60 s.
In one, a member took longer to start than a confirmation of the restart lasts.

**Cost.** None. Only tests changed.
