# Resends changed the durability after a site failure

Model-written. Found by a model that tested earlier suspicions (`durability_changes_on_resend`).

**Symptom.** Transactions acknowledged with `TWO_SITES` just before a site failed got `TWO_DISK_GROUPS` from resends and lookups.

**Cause.** The commit log's new owner computed the durability again. A site had the same disks whether the other site had synced the record or not.
So no answer was safe: `TWO_SITES` could be false, `TWO_DISK_GROUPS` could be a change, and a refusal would last for the whole outage.

**Earlier attempts.** Keeping the owner's syncs in the other site's memory covered one failure, but not a restart of the surviving site.
A second command in the log doubled the median latency, and failed `LongerRouteShedsNothing` and `FailedGroupsAreRebuiltOnlyAsFarAsTheyFit`. Those failures were not traced; both tests pass with the fix below.

**Fix.** Before a record commits, every member syncs the version up to which the other site has the records. An epoch in one site marks all later versions as single-site.
Both are in the log's lineage, which every later owner inherits. The two sites' extra syncs overlap, and no round trip of the link is added.

**Tests.** `L10ResendRepeatsTwoSitesIfOnlyOneSiteRestarts` and `L10ResendRepeatsTwoDiskGroupsAfterTheOtherSiteCatchesUp` fail without the fix.
`L10InheritedRecordThatTheCoordinatorsSiteNeverSyncedSaysTwoDiskGroups` guards against overstating. The audit no longer allows any changed label.

**Cost.** One more sync in each commit's latency, and up to twice the syncs on a commit log's disks. For each entry, every member gets a notice, sends a second acknowledgement and writes its lineage, about 1.5 KB after 128 epochs.
Segment compaction drops the replaced lineages.

**After an upgrade.** A model that tested the fix found that a lineage of 0.2.0 has no `two_site_version`. If the first epoch after the upgrade was in one site, all unreleased records counted as single-site:
6 to 19 of the last 500 resends were weaker. The first owner now infers the version from the entries that it knows to be committed, if the last entry's epoch had both sites.
`DurabilityAfterUpgrade.L10ResendRepeatsTwoSitesForARecordThatIsKnownToBeCommitted` fails without that.

**What remained.** A record beyond the commit index that 0.2.0 stored still counted as single-site. The site has the same disks whether the other site synced that record or not, so `TWO_SITES` could be false.
The mechanism and its promise were later [deleted](../decisions/one-sync.md).
