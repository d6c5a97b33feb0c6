# One judge for every change of the votes

Model-written.

## Problem

[Four bugs](../bugs/bug-QU1-commands-lose-the-quorum.md) had one cause: commands checked a result, and etcd reaches it one voter at a time.
Below, (2,2,1) counts the voters in North, in South and among the witnesses.

## The rule

A step must keep the quorum, and the ability to survive the loss of each site that is not pinned. The supervisor asks before it announces a step, and a command runs the same steps on paper.

| Option | Verdict |
|---|---|
| Require that every state survives both losses. | Not built. A degraded or recovered cluster could change nothing, which is QU4. |
| Compare only the members that vote now. | Not enough. While one voter restarts, a site's loss is fatal anyway, so a harmful addition passes and stays. The judge also compares with the unchanged voters back. |
| Refuse an addition whose steps are blocked by a voter that is down. | Tried. From (2,2,2) with one controller lost in each site, neither could be moved. Such an addition now waits. |
| Move a running controller by a removal and an immediate addition. | Not built. It only shortens the window. |

From (2,2,1), the only safe step while all vote is the addition of a witness. So with one witness, the move of a site's running controller is refused.

## Two steps without a safe order

- A single voter takes any second one, because the map must not stay on one disk.
- (1,1,1) has no safe addition in a site. Existing tests got stuck there after a replacement, and a recovery reaches it whenever controllers return in that order. Waiting for an operator would not help, since a pin exposes the same loss for longer.
  It grows once a controller of each site is ready, and one site's loss is fatal until the second has joined. Status shows that from the first announcement.

## The checks

| Test | Real code | Bounds |
|---|---|---|
| `VoteCheckTest` | The commands, `ControllerPlanner`, `plan_membership_step`, `make_recovered_map` | Every interleaving of N commands and M faults with the steps, under every leader. A fault is a crash, an emptied disk, an etcd that cannot start, or a site's loss; a site with the witnesses counts as two. Starts and recoveries are free. It has no logs and no time. |
| `InterruptedChangeTest` | The supervisors and the start policy, on the model of etcd | Five changes, each of seven kinds of fault after every step, on every controller. One schedule of messages each. |
| `ConcurrentRecoveryTest`, `RevokedControllerTest` | The same, with `MapFollower` | 120 and 24 schedules. |

| Witnesses | Commands | Faults | States | In `make test` |
|---|---|---|---|---|
| 1 | 2; 3; 1 | 1; 0; 2 | 103,337; 63,238; 93,317 | Yes |
| 3 | 1; 2 | 1; 0 | 9,997; 16,605 | Yes |
| 1 | 3; 2 | 1; 2 | 4,099,225; 3,490,862 | No |
| 3 | 2; 1 | 1; 2 | 951,534; 1,216,571, both before the last two fixes below | No |

`sim/planted_bugs.toml` removes the fixes of QU2 to QU4 and single rules of the judge, and the search finds each.

| The checks found in the new code | Fix |
|---|---|
| A move was accepted because a witness's unfinished move gave six voters, or because of a drain's pin. Both end by themselves, and the move then waited for ever. | An addition is judged as starting last, and without a drain's pin. |
| With the leader outside the pinned site, a link cut right after the last removal left that site needing the removed member's vote. | The leadership moves to the pinned site first. |
| A removal that was announced before a replacement was interrupted left one voter. | It waits, and the replacement completes even if that voter is to leave later. |

A removal that is announced cannot be called off. If voters then fail for good, it blocks all other changes until the leaving controller is stopped and the cluster recovered. Release 0.3.0 has that too.

## U11, K26 and U14

- The random tests now accept a confirmation only if the actual logs meet the manual's conditions. That exposed seed 10100790: running members did not report their logs while their leader ran, so a stopped member with the same entries took them for lagging.
  They now report when a stopped member is beyond their applied index. No rule of the start policy changed. Of 1,500 blackout seeds and 3,000 fault seeds, none forked, and four needed a confirmation, each as the manual says.
- K26 and the rest of U11 are an emptied member among a bare quorum, and U14 is a restarted one. The others cannot know what it committed with the absent members, so no order of steps helps. They stay open with one witness.

## A link cut together with the active witness's loss

The drill `controller-loss` hung in `witness-and-link`: a North controller won the election, and evicted South 60 ms later, before anyone had relayed South's reports. The election thus overrode the order of the sites, even a drain.
A controller that has just become active now waits, at most a suspicion timeout, for nodes that another controller hears. `LinkCutElectionTest` failed for 2 of 12 seeds before.
