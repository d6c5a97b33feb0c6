# Resends changed the durability after a site failure

Model-written. Found by a model that tested earlier suspicions (`durability_changes_on_resend`).

**Symptom.** Transactions acknowledged with `TWO_SITES` just before their coordinator's site failed got `TWO_DISK_GROUPS` from resends and lookups.

**Cause.** The commit log's new owner computed the durability again. It could not do better: the former owner sent a record while it synced it, so the other site could not tell an acknowledged record from one that only it had synced.

**Fix.** A commit log's owner reports each of its syncs to the members in the other site, which acknowledge a record only once they know of that sync. A new owner keeps the durability of the records that it knows to be synced there.
The record also holds the log's durability at the append. Syncing before sending was rejected, because it adds a sync to every commit's latency.

**Tests.** `CommitLogDurability.L10ResendRepeatsTwoSitesAfterTheCoordinatorsSiteFails` fails without the fix. `L10InheritedRecordThatTheCoordinatorsSiteNeverSyncedSaysTwoDiskGroups` guards against overstating. The reproduction passes on real processes.

**Cost.** One small message across the link for each entry of a commit log, and at times a second acknowledgement. Throughput was not measured.

**What remains.** The knowledge is in memory, and only in the other site. If one site fails, and the log's owner in the other fails or restarts before the volumes have the record, a resend can still say `TWO_DISK_GROUPS`.
The survivors then cannot tell whether the failed site had synced it. The audit allows a changed label only around an outage, or a site failure with a second fault.

`known/durability_changes_after_two_failures` shows it.

**One round of syncs cannot fix it.** A restarted site has the same disks whether the other site synced the record and `TWO_SITES` was acknowledged, or never synced it.
`TWO_SITES` is false in the second history, `TWO_DISK_GROUPS` is a change in the first, and a refusal would last for the whole outage. So before any reply, each site must sync the fact that the other has synced.

**Attempt, not adopted.** A second command in the commit log fixed each record's durability, and decisions, barriers and the reply waited for its commit. The reproduction and 500 seeds passed.
With a 10 ms link at 200 tx/s on a busy machine, two runs each, the counters' median rose from 16 to 18 ms to 39 to 40 ms, and their p99 from 42 to 60 ms to 161 to 187 ms.
Two fault tests failed, and were not traced: `LongerRouteShedsNothing` got busy replies, and `FailedGroupsAreRebuiltOnlyAsFarAsTheyFit` left a volume without a copy in North.

**Left to try.** Sync in the owner's site, then in the other, then in the owner's again. That adds two syncs to each commit, but no round trip of the link.
