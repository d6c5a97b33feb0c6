# Verdicts on the controllers, status, events and alerts

Model-written. "Script" means one that failed on real processes before the fix and passes now. The arguments below the table were not run.

| Id | Verdict | Evidence or test |
|---|---|---|
| LD9, a site that restarts | [Fixed](../bugs/bug-LD9-abandoned-recovery-outranks-later.md) | Script `abandoned_recovery_serves_after_return`; `HistoryConflictTest` |
| LD9, a site that was only paused | Open. One site could be stopped, but nothing tells which. | Expected failure `paused_recovery_serves_after_return` |
| LD9, a site that returns while it cannot hear the other | No fix is possible | It sees what it would after a blackout with the other site destroyed. |
| WA22 | [Fixed](../bugs/bug-WA22-webhook-posts-early-recovery.md) | The tester's script; `AlertPolicyTest` |
| K11 | [Fixed](../bugs/bug-K11-outage-events.md) | `IncidentRecorderTest` |
| K19 | [Fixed](../bugs/bug-K19-controller-logs-hold-prefixes.md) | `MapWriterTest.LogsNoMessageThatMayNameAKey` |
| SE5 | [Fixed](../bugs/bug-SE5-late-nodes-lose-settings.md) | Script `test_released_settings.py`; `LateAdoptionTest` |
| C40 | [Fixed](../bugs/bug-C40-new-token-refused.md) | `MapConfirmationTest` |
| U16 | [Refuted](#u16) | `MutatingAdminCallGoesOnceToAControllerThatAnswered`, `OutcomeStaysUnknownWhileTheCommitCanBeApplied` |
| U11, the fork on paper | Fixed earlier, by [the invariant](../decisions/etcd-restarts.md#the-invariant-that-decides-a-vote), which counts every member with a trusted log | `RolledBackMemberDoesNotResumeBesideAStoppedLaggingMemberWithATrustedLog` |
| U14, a controller's restart during an outage | [No fix is possible](#u14-u11-and-k26) with one witness, while a rollback is tolerated | Expected failure `controller_restart_stops_failover` |
| U11, confirmations | [Necessary](#u14-u11-and-k26) for a restarted or emptied member in a bare quorum. Not reached for changes of the voters, where one wait is known to be conservative. | `RandomBlackoutTest` accepts only the manual's confirmations. |
| K26, a replacement | [No fix is possible](#u14-u11-and-k26) with one witness; the window could only be shortened | |
| K26, growth from one voter in each location | [No order of etcd's changes avoids it](#u14-u11-and-k26). Another protocol was not tried. | `VoteCheckTest` |
| K16 | [No fix is possible](#k16) | |
| K18, events that clients supply | [No fix is possible](#k18) | |
| K18, the read log is optional and unsynced | Not changed: [a choice](../decisions/token-limits.md#read-log) | |
| E14 | [No fix is possible](#e14); an earlier attempt failed | `FailureUnderTheMinimumTimeoutIsAFindingAboutTheClient` |
| E13, certificate expiry | Not reached. It needs a field in the reports of nodes and controllers. The peers' handshakes cannot supply it, because a renewal keeps the connections. | Expected failure `expiring_certificate_has_no_finding` |
| E13, a failing later base | Not reached | |
| K15 | Not reached. Twinstore cannot close etcd's connections, so it would have to remove the member, which with one witness ends the survival of a site's loss. | Expected failure `revoked_controller_stays_in_etcd` |
| P44, during a salvage | Not reached. The evidence errs only towards more loss. A fix needs the map to record which disks earlier salvages have written. | `EvidenceDoesNotCountAnUnfinishedSalvageAsAFullCopy` shows the statement beside an untouched copy. |
| E12 | Not reached. Probing an idle witness's disk through etcd would add log entries that a cut-off site misses, and so more of U11's confirmations. | None |

## U16

The caller is never told that a change failed while it can still commit. Once a node has sent a change, its timeout is `deadline_exceeded` with "the outcome is unknown". The controller answers `unknown` while its commit is in doubt, and the command exits with 3.
The late commit is conditional on the map revision, so it cannot follow or revert a later change. A repetition is checked against the map that it changes. No protocol can do better, since a reply can be lost after the commit.

## U14, U11 and K26

With one witness, a site's loss leaves three of five members. Let M be one of them, and consider two runs:

1. M restarted with all its data.
2. M committed a revision with the lost site's two members, unseen by the other two, and was then restored to an image from just before it. The lost site is only cut off, and serves under that revision.

The three see the same disks and messages. Resuming in the first run thus forks the map in the second. Safety needs one reachable member beyond a quorum, which three witnesses or a pinned quorum provide, or an operator's word.

A member that is being replaced is the second run for certain: it has lost its data. From that loss until the other four have committed an entry, a site's loss must stop the quorum.
The 10 to 40 ms between removal and addition follow that longer period, so closing them would not remove the exposure.

Three voters in three locations survive a site's loss. etcd adds one voter at a time, and with one witness the fourth is in a site. That site then has two of four votes.

## K16

A node that hears no controller cannot tell whether a token was revoked meanwhile, or the controllers are down. In the second case it must serve, as `docs/controllers.md` promises. Tokens that lapse without a quorum would turn every outage of the controllers into one of the records.
An expiry is a wall time, and a node has no source for it but clocks.

## K18

An export is a sequence of scans, and an import one of commits. A token that may send those can do so without announcing them, so only the client can say that they form a transfer. For the same reason, refusing the command without a quorum would protect nothing.
The node's own evidence is the read log.

## E14

Let every request fail at a timeout of 200 ms, with a commit latency of 220 ms. In one run the latency is normal and the only client is misconfigured; in the other the link has slowed. The nodes observe the same, and only the operator's intention differs.
Health therefore follows a stated minimum timeout, and status reports the failures below it as `CLIENT_TIMEOUTS_TOO_SHORT` and in the counters' message. [An attempt with probe commits](../bugs/bug-E14-short-timeouts-degrade-status.md) failed.
