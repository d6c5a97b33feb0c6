# Three witnesses, and changing the controllers

Model-written.

## Problem

With five controllers, every second failure after a site needed an operator. Without the witness a link cut stopped both sites, and with North down one restart
ended failover ([U14](../bugs/bug-U14-controller-restart-stops-failover.md)). No controller could be added or moved, so a released cluster could not be improved.

## Seven controllers

The quorum is four, and the existing rollback formula asks for five members with data, so no safety rule changed. Two rules assumed one witness:

- Every controller handed the leadership to the first well-connected witness, so three passed it around. A witness now keeps it while it reaches both sites.
- Readiness and findings counted the map's rows. They now count voters.

Witnesses that see different things in a link cut need no rule: Raft elects one leader, the others relay reports to it, and only it chooses the winner.

## The voters must be known without a quorum

The start policy took the quorum from the union of all controllers that were ever admitted. That cannot shrink, and it is wrong for six: a learner counted as one of the four members that detect a rollback.

| Option | Verdict |
|---|---|
| Read the membership from each stopped member's log and snapshot. | Not built. It needs more of etcd's private format, and a rolled-back member would still report an old one. |
| Take it from the cluster map. | Not built. The map states the intention, and etcd follows it in steps. |
| A voter record in the supervisors' state, announced before each step and closed after it. | Chosen. It replaces the union and the enlargement index, and reuses their fields, so released state files need no conversion. |

`voter_record.h` has the argument. The map holds the intention, so a command is one revision, and any later leader finishes the change.
A move is an addition whose predecessor leaves once the successor votes. Changing the address in place would leave the witness without a vote until its new machine runs.

## One witness

`site pin-quorum` leaves three voters, two of them in one site. Removing only the witness leaves 2 + 2, which helps nobody.
Pinning during every drain would end failover to the drained site, which is documented, so a drain pins only while the witness is away.

Not built: pinning to the survivor by itself during a site outage, which would end U14 with one witness too. Every brief outage would replace two members, and the loss of the survivor
would need `controller recover` where a confirmation suffices now. An operator can ask for it.

## What the tests found

| Found by | Fault | Fix |
|---|---|---|
| A lab test | A removal was accepted right after a kill, on statuses that still said "voting". | A member counts only if the leader has its acknowledgement of a recent entry. |
| The policy model | A learner that died after it had caught up was promoted, which ended a bare quorum. A single voter forked after its rollback. | The same check; at least three intended voters. |
| The `growth` drill | Status called a change complete while the last promotion was only announced. The drill then removed a site and a witness, and lost the quorum. | Status reports the announced voter as changing. |
| The supervisors on a model of etcd | 9 of 136 seeds with crashes alone needed `confirm-restart` although all controllers were back, because a voter that had missed a change counted as absent. | It counts against a rollback, and still does not run. |
| The same, 2,000 seeds | Four were stuck in the middle of a change, three of them without saying why. None forked. | A quorum of either configuration may start. Seed 724 still needs a confirmation, and asks for it. |

## Blackouts during a change

`MembershipTest.ChangesCompleteWithoutAnOperatorAfterABlackoutAtEachAnnouncement` failed in one of eight CI runs with "a majority lacks log entries". The log was lost, and 60 runs on three busy
CPUs passed, so the cause is inferred. Two schedules that the test allows give that message, on the model and on real members. In both, the fourth voter is leaving, so etcd has three voters or four, and the leader alone logs one more entry.

| Schedule | Why nothing ran | Fix |
|---|---|---|
| The leaving voter leads. The test kills it after the three that stay. | The other three counted as lagging, and two are a quorum of three. | An entry counts only if those that may hold it, plus one rolled-back member, are a quorum, or if a log shows it committed. |
| The leaving voter missed its announcement. | It might not run, so etcd needed both lagging members. | It runs if its log is earlier than that of every other running member. Nobody then votes for it, and etcd lets any member vote, even a learner (pull request 10998). Not after a forced recovery, where its log may know a single voter. |

One loop now takes candidates in order and skips each that could complete a stale quorum. It replaces the separate selection for two configurations.
The first members to start still include the latest log. After a stall of 10 s, others may now win without an entry that only two rolled-back members could have helped to commit, which the rules never promised to survive.

| On the model of etcd, seeds from 10,100,000; only even seeds must complete | Before | Now |
|---|---|---|
| `RandomBlackoutTest`: seeds that were stuck | 20 of 100 | 9 of 2,443, each with an interrupted replacement |
| `RandomFaultTest`: seeds that were stuck | 7 of 1,143 | 2 of 2,252; both were stuck before |
| Forks | 0 | 0 |

With the two fixes alone, 7 of 362 blackout seeds were stuck. Five of those had running members, and needed [their logs](../bugs/bug-U11-rolled-back-leader-forks-map.md) and the rule that a stale quorum must include a member that may have lost an entry.
The three real tests passed 64 times each, 10 or 16 at once on three CPUs.

What remains of U11, besides the [link cut](../bugs/bug-U11-no-quorum-in-link-cut.md):

- A member that is being replaced is empty, which looks like lost data. With three or four voters, the rest cannot exclude a rollback.
- The leaving voter cannot run, and only the leader has the last entry. Reading changes of the membership from the logs would show which quorum each member uses. Not built.
- Running members whose leader also runs report no logs, and can seem to lag (seeds 10100642 and 10100790).

`StalledMemberWithTheLatestLogNeverYields` required that four members wait for an entry that only the fifth holds. Its replacement lets them resume, and requires the wait if that entry is committed, or one of them is absent or empty.

## The drill on three CPUs

`controller-loss` lost no transaction and gave no wrong answer in 20 runs of its scenarios; of three more, only the rates and gaps were kept. Every failure was in the phase in which North returns, which leaves three CPUs no idle time even at 100 tx/s. Builds shared those CPUs.

| Load | Passed | Failed |
|---|---|---|
| 340 tx/s, 20 MB | 2 of 7 | 93.5 to 97.3% of the transactions succeeded, and one gap was 5.5 s. |
| 100 tx/s, 5 MB | 14 of 16 | `witness-then-site`, 2 of 10 runs: 92.9 and 98.8%. The previous commit, built with LTO, passed 3 of 3. |

## Idle processor time

An idle lab of 12 nodes. One request cost all members together 2.5 ms for a linearizable read, 1.1 ms for a status and 4.7 ms for `/metrics`.
The controllers' profile is flat: it is the wake-ups for 240 node reports a second each.

| Change, five controllers, one run each | etcd, millicores | Controllers, millicores |
|---|---|---|
| Before | 253 | 172 |
| Reads every 400 ms while the leader is settled; metrics only after a new entry; unchanged statuses every 200 ms | 193 | 183 |
| Also unchanged standby reports every 180 ms (not adopted) | 187 | 165 |
| The second row with `GOMAXPROCS` 2; with 1 | 187; 144 | 185; 181 |

The result, in three alternating runs of 3 s. The controllers' column includes changes to the transport that landed meanwhile, and the machine's other load varied.

| Build | etcd, millicores | Controllers, millicores |
|---|---|---|
| Before, five controllers | 324, 244, 213 | 210, 169, 160 |
| Now, five | 149, 124, 133 | 176, 134, 152 |
| Now, seven | 179, 170, 209 | 208, 203, 242 |

Fewer standby reports change the simulator's random stream, and three scripted tests then failed, so 18 millicores were left.
One of those is real: a site that is 83% full can end with its only free room on a disk that already has the short volume.

With one Go processor, the median commit on seven members took 2.6 to 3.0 ms against 2.5 to 3.4,
and 9.1 to 10.5 ms against 8.8 to 9.5 for 130 KB. From the active controller's kill to the next eviction, the means were 0.74 s before (36 kills), 0.74 s with four
processors (48) and 0.77 s with one (84), each with a standard error of 0.02 s. A cost of about 20 ms is therefore possible.

Not tried: an etcd heartbeat of 100 ms, which makes elections coarser, and fewer node reports to standbys, which relay them.

## etcd 3.5

[Tested by hand](feature-levels.md#etcd-35) with Debian 13's package. `make test` cannot install it: Debian 12 has 3.4.23, and conda-forge at most 3.4.16.
