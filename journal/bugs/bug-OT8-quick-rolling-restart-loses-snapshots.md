# OT8 and K10: a quick rolling restart lost the snapshots of open scans

Model-written. Found by a model-written tester of the fix for IS1. It is also in 0.3.0.

**Symptom.** With 60 open scans and 8 s between nodes, 27 failed with `aborted`, and 21 on 0.3.0. None gave a wrong result.

**Cause.** A copy took one transfer at a time, and the next began with the next offer, a second later. Status exited with 0 before the returned copy had the snapshots (K10).

**Fix.** A copy keeps the offers, and starts the next transfer when one ends. A holder reports its volume while one site has no member that is known to have a snapshot, and status is then degraded with `SNAPSHOTS_SYNCING`.
The holder reports from when the member returns, so status is not healthy in between. With a holder in each site, any one restart or a site's loss keeps the snapshot.

**Rejected.** Making a copy in sync only after the transfers would trade redundancy for reports. Waiting for all four copies would degrade status after every move during a backup.

**Cost.** With `copies_per_site = 1`, each move during a long scan degrades status until its transfer ends. A scan that has read only its first page is still not passed on.

**Test.** `SnapshotOfferTest.StatusIsHealthyOnlyOnceAReturnedSiteHasTheSnapshots`.
