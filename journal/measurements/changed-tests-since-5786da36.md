# Review of changed tests since 5786da36

Model-written, by a model that wrote none of the changes except the two fixes below. No fault test had its limits, timing or seed changed, and none was deleted.

## Tests, models and checkers

| Change | Verdict |
|---|---|
| The durability check also requires two machines. | Stricter. |
| The simulated store shares waiting snapshots (U17). | Justified. It shares under the same condition as `CellStore::create_snapshot`: the last waiting operation is a snapshot and has not started. The timeout is unchanged. |
| The expected failures of U11 and N7 became tests that must pass. | Stricter. |
| `StalledMemberWithTheLatestLogNeverYields` now lets a fourth member resume. | Justified. Four members lack the entry, so one rollback cannot have lost a commit. Three new variants must still wait. |
| `C8eSnapshotHoldsNoAddWithoutAnEarlierOne` disables the partner commit. | Justified: its planted bug had gone unnoticed. It does not cover the partner's path. |
| `FewNodesStillGetFourGroupsThatShareNoNode` was replaced. | It follows the new default, and is as strict. |
| `WorkloadRunnerTest` always sets a lookup token. | Slightly narrower. Only the drills cover lookups without one. |
| The new `RandomBlackoutTest` and two new seeds of `RandomFaultTest` | They accept a confirmation, so they check less liveness than their names say. Seeds with a rollback check only safety. |
| `OutdatedVoterResumesOnlyIfItCannotBeElected` now requires a wait if a controller is absent. | Changed by the reviewer with the first fix. No second reader has checked it. |

## Adapted reproductions

Most changed only paths, messages or an endpoint. These changed more:

| Script | Verdict |
|---|---|
| `durability_changes_on_resend` | It accepts both values, so it can hardly fail. Its promise was [withdrawn](../decisions/one-sync.md), not kept. |
| `commit_log_blocks_failover` | It no longer requires a log that does not serve. `dead_commit_log_blocks_failover.py` covers that. |
| `rebuild-overflow-fails-whole-site` | It fills its disks with commits of a quarter of the size, because 0.3.0 refuses 800 KB there before the disks reach 82%. The fault is unchanged. |
| `resend_during_unfinished_restore` | It commits before the restore, which now refuses commits, and checks that refusal too. |
| `salvage-after-resumed-snapshot-loses-old-records` | Its link rate and amounts are a fifth, as the snapshot is. |

## What the review found

- [Two forks of the map](../bugs/bug-U11-rolled-back-leader-forks-map.md#an-outdated-voter-completed-an-earlier-quorum) after one rollback, both fixed. One was new. The random tests seldom cut single pairs of controllers, and had found neither.
- No path that commits on one machine, by reading. 300 simulator seeds passed.
- Clusters of 5786da36 with two and three nodes a site and default groups kept their groups, took a disk, and wrote without South. No program of 160e5a6 was run; it has the same default.
- By reading only: recovery takes two reopened members in two disk groups as sufficient evidence, even on one machine. The rollback of a machine that spans two groups is therefore the documented double fault.
- By reading only: during a rolling upgrade, a node of 160e5a6 does not know `VOLUME_SIZE_LOG_EXHAUSTED`, and accepts that volume's puts until the disk is full.
