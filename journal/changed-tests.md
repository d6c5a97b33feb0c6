# Fault tests that changed since the release

A model-written review, independent of these changes. It covers the tests of commit 0ede9cc that were changed or removed, and a few later ones.
For each: was the old test wrong for the new design, and is the new one as strict?

## The commit log

| Test | Change | Verdict |
|---|---|---|
| `OverwriteTest.*` | Holds the commit log's acknowledgements instead of votes. | As strict. Votes no longer decide. The assertions are the same. |
| `ResendTest.*` | Counts locks, and appends to one member of the commit log. | As strict. Volumes use the same mirror code. |
| `DurabilityTest.ResendsTell*` | A resend keeps saying `TWO_DISK_GROUPS` after the other site has caught up. | A change of behaviour, in the safe direction; the assertion is still exact. `docs/api.md` described the old behaviour, and was corrected. |
| `RequestSizeTest.OrphanInManyVolumes*` | Decisions return before the count. | Stricter: the bound is linear. Volumes can no longer decide among themselves. |
| `C6ResendWaitsForAnAppendedAttempt` | The resend waits instead of finishing the attempt. | Right, for the same reason. It still must apply once. |
| `C6ResendOfAConditional*`, `C6RepeatedVote*`, `C7Record*`, `C8a`, `C8b` | Other messages are held. | As strict. |
| `C7LockAndDecision*` | Lost its count of rejections, so it passed even if the late messages were never handled. | **Strengthened:** requires the three votes. |
| `C3c` | Waits 20 ms before the write that must fail. | Right. A coordinator with the old map may commit with the former owner, and the barrier collects that record. The stale read is still checked. |
| `DestroyedSiteTest` | An early read may succeed, with the latest value only. | As strict: the old value is never accepted. |
| `LastInSyncCopy*`, `ReplayAfterSnapshot*` | Wait for the volume's lazy flush. | Right. Without it the volume lacks the entries that the tests are about. |
| `PlannedMoveTest.NewOwnerWhoseOwnSync*` | Waits for the vote instead of the append. | As strict: the same 1 ms. |
| `ControllerTest.ReturningSite*`, `ReplacementStaysLogOnly*` | Skip commit logs. | Right: logs are not paced. `L15*` checks them. |
| `OwnerScanTest.PageHolds*` (later) | The decision is released after 1 s. | Right. The scan starts before that. |
| `SalvageTest` (later) | Commit logs catch up in some seeds; the lost period may end 100 ms later. | Looser by 100 ms, in the direction that reports more. `L10*` adds the cases that it missed. |
| `test_guided_recovery.py`, `follow_runbooks.py` | A lost volume no longer causes `RECORDS_LOCKED`, and its commit fails as not applied. | Right: nothing is prepared. `LostCommitLogTest` checks the finding, and the counts now include logs. |
| `test_hardware_changes.py` | Includes commit logs. | Stricter. |
| Simulator, convergence | Checked unreleased records instead of undecided attempts, so a leaked lock went unnoticed. A log needed only `copies_per_site` copies. | **Strengthened:** no owner may still ask for a decision, and a log needs two copies a site. |
| Simulator, durability | Checks the record at the reply, and the volumes at the release. A reply that arrived after the release skipped the second check. | **Strengthened:** it is repeated at such a reply. A volume that only checked conditions needs two disk groups, as in the release. |

## Recovery

| Test | Change | Verdict |
|---|---|---|
| `Regression.DamagedLog*`, `RecoveryLeaves*` | Run `declare-lost` first. | Right: a single reopened copy now waits. The expected values are the same. |
| `LastInSyncCopy*`, `DiskBehindItsCheckpoint*` | Run `declare-lost` before the read that must fail. | Stricter: otherwise the wait alone would pass them. |
| `C3b` | Four copies. | Right: with two, no recovery starts. The stale read is still checked. |
| Seeds | An operator declares data lost. Rollbacks may now overlap any disk failure. | Stricter for safety. Liveness is weaker, as `docs/guarantees.md` now says. The operator acts only with every disk up, one surviving group, and data that is really gone. |
| Audit | The same operator, after 10 s of waiting for destroyed disks alone. A refusal needs its header. | The same verdict. |
| `CopyWithGapTest` | Expects the writes after the gap. | Stricter. The old test accepted their loss. |

## Controllers

| Test | Change | Verdict |
|---|---|---|
| `StartPolicyTest` | Resuming needs four members with data, or three trusted logs. | Stricter. |
| `WitnessResumesWhileTheMapRecordsASiteAsDown` | Only etcd restarts, not its controller. | The old test demanded an unsafe resumption, which `RolledBackWitnessDoesNotResumeWithTheFormerWinner` shows. The promise of availability is weaker, and documented. |

## Status, API and admission

| Test | Change | Verdict |
|---|---|---|
| `test_monitoring.py` | Stopped only the controllers, no longer a site too. | **Strengthened:** the site then stops as well, and health must be critical. |
| Browser tests | Rewritten and extended. They lost the checks that a healed disk loses its mark, and that `WINNER_SET` is listed. | **Strengthened:** both are back. |
| `ProxyErrorLeavesTheOutcomeUnknown` | Checks the header. It lost the check of `Retry-After`. | **Strengthened:** that is back. |
| `PartitionedScanTest`, `SnapshotLimitTest` | Scans use the batch class or partitions; reports release their snapshots. | Right: only those have replicated snapshots now. The slot counts are the same. `owner_scan_test.cc` covers the others. |
| `follow_runbooks.py`, refused counters | Full disks cause the refusals instead of a slow link. | As strict: the alert must still fire and clear. |
| `test_disk_space.py` (later) | Disks of 256 instead of 64 MiB. It requires that no disk fills, instead of exactly four large disks. | Looser: a copy may move for balance, so the count was wrong. The size hides that commit logs keep tens of MiB on a disk under uploads. |
| `SiteGapTest` (later) | Cuts the reports first; 300 instead of 350 ms from the cut; more reads. | Not comparable: the detection starts 150 ms earlier, so the bound from the first fault is 450 ms. The stale-read check is stricter. |
| `SheddingTest` (later) | The link got a buffer of 100 ms, and batch writes use 20 keys instead of 200. | The buffer matches the lab's link, but the test needs it: with an unbounded queue, `FullLinkShedsBatchWorkAndNoCounter` evicts members. So it no longer covers a link with deep buffers. |

## Changed in this review

| Test | Change | Reason |
|---|---|---|
| `ChangeFeedTest` (later) | One more transaction after the recovery. | In one seed the position expired after the load had stopped, which the test allows. It then read an empty list of keys, and threw. Nobody else has checked this change. |

## After the full run of 2027-01-08

These had no second review.

- `SalvageTest.KeepsEveryWriteThatAWorkingDiskHolds` no longer combines commit logs that never catch up with volume snapshots that advance. Logs are repaired first (L15), and four stuck logs took a disk's three fetch slots.
- `test_connections_opened_at_once_are_all_answered` lost 2 of 2,000 connections twice, after their handshakes. We first blamed the client, which now writes in the handshake's callback; that did not help.
  The node could take a connection for idle between the end of its handshake and the task that reports it. That is fixed, and the assertion is unchanged.
- `confirm_command` reviews the evidence again, up to five times, if it changed before the confirmation.
- `LargeTagTest` now waits for `DISKS_FILLING` to clear, which is **weaker**. Once a 268 MB disk held 236 MB when the tag was refused at 134 MB, probably the commit logs' copies of photos.
- `write_records` has incompressible padding, which is now the same in each call.

## After 0.2.0

- `test_connections_opened_at_once_are_all_answered` opens its 2,000 connections from 40 processes instead of one. The one process needed 10 s of CPU, and on a
  loaded host it missed the node's documented 10 s handshake timeout: with only the client starved, every connection failed. The count and the assertion are unchanged.
