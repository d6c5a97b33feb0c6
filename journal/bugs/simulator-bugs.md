# Bugs that the simulator found

The node, the transactions and the controller had passed their first real-process drills when the simulator first ran. The
first 3,000 seeds gave 14 failures, and the next 30,000, after those were dealt with, 16. Then 50,000 passed, and a run on
later code found bugs 10 and 11, one seed each. A seed reproduces its failure only on the commit before the fix, because any change shifts the random sequence.

## In the product

| # | Seeds | Effect | Cause | Fix | Scripted test |
|---|---|---|---|---|---|
| 1 | 1899 | **Wrong answer.** A committed `add` was reported as `resource_exhausted`, which promises that nothing applied. | The decision of a single-volume attempt was not retained, on the theory that the stored outcome answers a repeated prepare. After a failover the repeated prepare timed out on a lock before it read the outcome, and was refused. | Retain the decision like any other. | `C6RepeatedPrepareOfACommittedAttemptIsNotRefused` |
| 2 | 12956 | **Stale read.** `GetTransaction` missed an acknowledged transaction. | The write set had shrunk to the owner alone, which was then cut off. Recovery skipped that configuration because it can commit nothing. But its owner still read, needing no other node's lease. | Recovery waits until a member of it is sealed, or its owner's incarnation is known to have ended. | `C3RecoveryWaitsForAnOwnerThatIsItsOwnWriteSet` |
| 3 | 5873, 9894 | A disk kept the cells of an abandoned snapshot. The next snapshot would have been installed on top of them, which can bring back deleted records; no seed showed that. | Two batches discarded a snapshot, and the first already removed it from the header. A crash kept only the first. | The header names the snapshot until the batch that drops it. | None |
| 4 | 8201, 27709 | A volume waited forever although no data was lost. | A delayed report from a dead process named an earlier incarnation, with a lower write counter. The controller registered it as a rollback, so intact disks were no longer evidence. | A report changes a disk's incarnation only if its node had seen the current one registered. | `DelayedReportOfAnEarlierIncarnationIsNoRollback` |
| 5 | 5456, 10698, 16006, 18450 | Recovery never finished. | A corrupted log had the highest last entry: an uncommitted one, behind a hole that nobody could fill. | A reset disk's old entries win only if the others give no verdict. | `DamagedLogWithAnUncommittedTailDoesNotWinARecovery` |
| 6 | 18385 | Recovery never finished. | The recovering copy had half a snapshot from a disk that was now empty. The remaining source was behind that snapshot and had trimmed its log. | A recovery starts a new snapshot after a pass in which a source refused to continue. | None |
| 7 | 7176, 29175 | Two copies shared a disk group for good. | The independent replacement stayed log-only, because the dependent member counted as covering it. | Log-only requires an absent copy that is expected back. | None |
| 8 | 7523, 7823, 14457 | Status counted evicted copies as healthy. | A controller without a quorum combined its old map with fresh reports. | Such a controller reports the copies as unknown. | `ControllerWithoutAQuorumCountsNoCopy` |
| 9 | 824, 2755 | A request with a timeout under 20 ms was answered late. | Deadlines were checked only on the periodic tick. | Such a request schedules its own check. | `RequestIsAnsweredBeforeADeadlineThatPrecedesTheNextTick` |
| 10 | 23168 | **No failover.** A healthy cluster lost North, and a volume stayed unavailable. | The last report of one dead node was still current when South's accusations were confirmed. That looked like a link cut, which North won, so South was evicted for 14 ms. The fix of bug 2 then made recovery wait for North. | A node that has been silent since before it was accused does not count as reporting. | `DeadSiteWithLateReportsDoesNotWinALinkCut` |
| 11 | 50411 | Recovery never finished. | An append was still syncing when recovery chose a history that kept only its first entries. The replica judged the append by its last entry, so it neither loaded nor fetched the others. | After such a sync, the last synced index is taken from the stored runs. | None |

For bug 1, reading the outcome before every refusal was considered. It is not enough: the refusal is itself retained without
its reason, so a third copy of the prepare would get a bare refusal again. The cost of retaining was not measured.

For bug 2, the alternative was to refuse reads in one disk group. That keeps recovery available when the last copy dies,
but makes the last copy unreadable while it lives. Reading it was judged more useful; neither was measured.

## In the simulator

| Seeds | Mistake | Change |
|---|---|---|
| 58, 253, 617, 1650, 1704, 1754, 1761, 2997 | The status check required a copy to be in sync and running at one instant. In seed 58, the only one traced, a copy was promoted 26 ms after its node paused, on a valid report. | The check tracks the two conditions separately. All eight passed afterwards. With bug 8 it also began to allow a map 5 s old instead of 3 s, since a leader trusts its map for 4 s. |
| 6004929 | A commit log was recovered without two committed entries. After its device was replaced, and before the node noticed, the simulated store's `get_runs` read the new, empty device, so the copy that the node kept in memory (L18) ended early. The real store answers from a catalog in memory, which keeps every unapplied entry. | A failed store keeps its runs. The product is unchanged. A second model accepted this from reading the real store. |
| 6003415 (U15) | A node seemed to answer after its deadline. Its timer was set while its clock ran 5% slow, and kept its true delay when the clock became faster, so it fired about 65 ms late. The deadline check's timer was older, and was on time. | A change of the rate rescales the machine's pending timers. `TimersFollowAChangeOfTheClockRate`. |
| 7014065 | An in-sync disk seemed to lack a committed entry. Two transactions with one id and different outcome keys got one timestamp in logs 100003 and 100004, and the checker took the other one's record. A second model confirmed from the trace that the entry node had all four acknowledgements of the right one. | The checker matches the outcome key too, which also keeps one transaction's record from vouching for the other. [The backup had the same mistake](bug-B65-adds-with-equal-id-and-version.md). |
| 9102075 | The checker threw an exception. A paused former owner wrote an entry of an abandoned epoch after its volume had split, and the checker looked that epoch up in the child's history. | The child inherits the branch from its parent. |
| 1228, 1460, 1865, 19965 | A site was destroyed while another fault got the other site evicted. No recovery can prove that nothing was acknowledged in between, so the volumes wait, as designed. | A site is destroyed only from a healthy state, and other faults pause until the failover is decided. `docs/guarantees.md` states the limit. |

## Weaknesses seen on the way

- In seed 19965, after a blackout, the controller built a write set from two disks that had no current report, and evicted the
  one copy that was reporting. That is safe, but it turned a destroyed site into a permanent wait. The planner now leaves a
  volume alone while its disks have not reported.
- A rebuild target that restarts is replaced within about 100 ms if its site has another disk, and its partial copy is discarded.
  `InterruptedRebuildResumes` left the site only one disk until the controller learned to take the target back.

## Review of the three relaxed checks

A model-written review, independent of the changes, found all three weaker than what they replaced.

| Change | Verdict | Repair |
|---|---|---|
| A site is destroyed only from a healthy state (491a0aa, 2a8fc65) | The liveness check was wrong for those seeds, but the change also dropped every safety check of that double fault. | That fault stays, with all checks. A second one destroys a site at any time, even during a rebuild. Only if full redundancy does not return are the `liveness` and `convergence` checks skipped; each key is then read separately and the history is checked. |
| Status may use a map 5 s old (59c23c9) | The check was fitted to the product: a leader with no reply from etcd for 3 s still counted four healthy copies. | Status counts copies only within 2.5 s of a successful load or commit, and the check is 3 s again. `LeaderWithoutAnEtcdReplyForThreeSecondsCountsNoCopy` fails without this. The cost is an earlier `unknown` while etcd stalls. |
| `InterruptedRebuildResumes` has no spare disk (96a2781) | It hid a product bug, which has since been fixed. | The test has a spare disk, and requires that the restarted target finishes without a new snapshot. The test added with the fix had that form, so the two are now one. |

The first form of that test was never committed. A stricter attempt, which allowed no second snapshot on any disk, failed: the
spare disk copied for 25 ms while the target restarted. That is the rule for a volume on its last full copy, so the test counts
the target's snapshots, as both earlier tests did.

Tracking "in sync" and "running" separately in the status check (491a0aa) is sound: a controller can promote a copy on a valid
report after its node has paused. Both conditions name the same incarnation.

The planted bug `give_up_on_a_destroyed_site` recovers from older copies when every member of a configuration was emptied. Seed 153
caught it as `one history`, and no scripted test did. One limit remains: a seed that waits does not prove that the wait was necessary.

## Planted bugs

All 24 bugs of `sim/planted_bugs.toml` were caught, in three runs of `sim/plant_bugs.py` as the list grew. Random seeds caught
17, all within the first 186 seeds. Seven needed a scripted test: the two about unexpired grants, the trusted rollback, and
bugs 1, 2, 4 and 10 above (300 seeds each, 20 for bug 10). Random seeds are weak on leases, since a stale read needs a
reader at the old owner within a few hundred milliseconds, on a key that no pending write has locked.

The first version of the C3 tests had that flaw too: the put reached the old owner and blocked its read, so
`C3NewOwnerWaitsForItsGrant` passed with the grant check removed. The tests now let the new map spread first.

## Run after the last fix

Seeds 1 to 100,000 passed, on two 8-core virtual machines in 442 s and 491 s: 1.16 million simulated seconds and 24.8 million
commits. They reached 48 of 49 probes; only `map.fork_refused` needs a scripted test. That build was commit 5e55290 with
the fixes of bugs 10 and 11. Under ASan and UBSan, 200 seeds passed.

## Final campaigns

On af2403e, seeds 1 to 100,000 passed, in 213 s to 262 s on each of four 8-core virtual machines. Of these, 12,525 destroyed a site
amid other faults, and 884 ended without full redundancy. They reached 51 of 53 probes; `map.fork_refused` and `recovery.salvage_copy` were not reached.
Seeds 200,001 to 228,000 had passed on baa2c7a. Chaos passed all 12 runs (seeds 101, 141, 151 and 171 for 330 s; 111, 112, 121, 122,
131, 132, 161 and 162 for 300 s): 621 episodes, 1,458,347 acknowledged transactions, and longest gaps of 4.6 s to 14.8 s.

Commit 7689e96 then made the controller hold the disks of a returning site for 2 s. On 3ce6d93, whose only source change that is,
the same seeds gave these failures. Each was traced; none was fixed, so no diagnosis is confirmed by a fix.

| Seed | Diagnosis | Caused by the hold |
|---|---|---|
| 29611 | North's held disk was taken as the second domain and became in sync, and status said `HEALTH_OK`. When a South disk came up, it displaced the held one. South lost power 62 ms later, so the volumes waited. A member should not be held. | Yes |
| 68849 | North's disks were in sync but still down in the map when the site was destroyed. The injector took the failover as decided, and failed South's disks 15 ms later. Waiting is right for that double fault. | Yes, with the injector's test for a decided failover |
| 27247 | A variant of bug 5. The only intact member of epoch 2 was failed, so the corrupted log won. Its entry 6 is lost, and recovery fetches it forever, although the intact disk has returned. Recovery should seal and judge again. | No |
| 69684 | A node was paused for 4.2 s, and its disk hung 0.45 s before it resumed. Its first report showed the disk as working. The check counts a disk as working only when it is reported so, and may be too strict here. The trace fits this; the counted copy was not identified. | No |

The last two did not appear in 128,000 earlier seeds, so 100,000 passing seeds leave failures of that frequency unseen.

Chaos on 3ce6d93 passed all 8 runs (seeds 201, 241, 251 and 271 for 180 s; 211, 221, 231 and 261 for 450 s): 996,758 acknowledged
transactions, and longest gaps of 6.0 s to 17.9 s.

Commit fa5a245 reverted the hold, which restores the source of af2403e. Seeds 27247 and 69684 led to two more fixes.

| # | Seed | Cause | Fix | Scripted test |
|---|---|---|---|---|
| 12 | 27247 | A recovery chose its history once. | A stalled recovery whose replies now support a lower history asks the controller for a new epoch. Choosing again within the epoch would give that epoch two starts. With this change alone, the seed passes on 3ce6d93. | `RecoveryLeavesADamagedLogWhenTheIntactLogReturns` |
| 13 | 69684 | **Status overstated a copy count**, though not in that seed. The real store measures a stall from the start of an unfinished write, so a disk that hung during a pause of its node looked healthy afterwards. The simulated store hid this: it measured from the hang, which no process can know. | The simulated store now probes as the real one does. A report carries the age of the last finished write or probe, and status says `unknown` above 2 s. | `DiskThatHungDuringAPauseOfItsNodeIsNoCopy` |

In seed 69684 itself the check was wrong: the disk had worked until 0.45 s before the report. The check now counts a reported disk as working until it hung, instead
of until its last report before that. Both scripted tests fail without their fix. The first took four attempts, because the return of a former full copy
starts a new epoch anyway; the bug needs an intact log whose return changes no configuration.

## Planted bugs that stopped being caught

After the controller gained two more defences against a dead site winning a cut, removing the first one failed no test; the planted bug now removes all three.
`give_up_on_a_destroyed_site` had been caught by one seed in 500, and a changed schedule lost it. It now has a scripted test, `OlderCopiesDoNotServeInItsPlace`,
and also removes the controller's check, which otherwise stops the recovery first.

## Late evictions

On be9f93e, seeds 60428 and 98521 of 101,000 failed `liveness`. In both, the controller decided to evict South during a real cut, and its request to etcd timed out. The cut healed,
the injector found the cluster healthy and destroyed North, and then the request committed, 1.5 s and 2.3 s after it was sent. Both members of the new epoch were now empty.
Nothing had been acknowledged in that epoch, but no survivor can prove it, so the volumes waited for an operator. That is the documented double fault, and it lasts a little longer than
the guarantee said: until the eviction's outcome is known.

The injector now classes exactly that sequence with the other double faults, which keep every safety check and skip `liveness`. No schedule changed. Seeds 1 to 100,000 then passed,
with 19.2 million commits, and reached 55 of 57 probes. A controller could shorten the window by committing an empty revision after an unconfirmed one; that was not built.

A model-written review, independent of the change, confirmed the diagnosis and accepted the exemption. It noted that the etcd model is more permissive than Raft, which would commit
or drop the entry at the next election, and that the two changed planted bugs no longer show that removing a single defence is noticed.

## Campaigns of 0.1.0 (moved from the manual on 2027-01-08)

| Commit | Seeds | Failed | Real-process chaos | Acknowledged transactions | Lost or wrong | Longest service gap |
|---|---|---|---|---|---|---|
| 1e07f7d | 100,000 | 0 | 12 runs of 5 min or more | 1,643,298 | 0 | 14.5 s |

In one run (seed 9514), full health took ten minutes to return after a series of disk faults, while the cluster kept serving. That equals the
[rebuild delay](../../docs/failover.md) for a disk that may return; why the disk stayed out is not known.

The [chaos drill](../../docs/lab.md#chaos) ran on an 8-core virtual machine, half of the runs with each `--copies-per-site` setting:

```sh
build/release/bin/twinstore-lab drill chaos --seed 9511 --duration 305 --rate 400 --nodes-per-site 3 --disk-groups 3 --copies-per-site 1
```

A seed simulates about 12 s and takes 0.07 s of one core: `run --seeds 25000` takes 220 s on an 8-core virtual machine.

### Sanitizers and fuzzers

None of these runs produced a report.

| Preset | Run | Commit |
|---|---|---|
| `asan` (with UBSan) | 300 seeds, and 90 s of `chaos` at 40 tx/s | 1e07f7d |
| `asan`, `tsan` | All seven `site-failover` scenarios and 90 s of `chaos`, at 40 tx/s; the disk, storage and network tests | 8383776 |
| `asan`, `tsan` | The other C++ tests, with fewer random seeds (`asan`) or none (`tsan`) | 5223242 |
| `fuzz` | 2 minutes each: 146,000 logs, 3.8 million page tokens and 156,000 peer frame streams | 5223242 |

A chaos run under `tsan` that also checked accesses inside libc functions reported only memory that RocksDB synchronizes itself.
