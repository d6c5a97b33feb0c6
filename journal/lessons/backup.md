# Lessons: backup and restore

Model-written, from the linked entries.

1. **An authenticated read is evidence, and anything else that a store says is a hint.** Two S3 listings with status 200 and truncated XML made the follower delete 35 of a backup's 36 objects, under `HEALTH_OK`.
   A hint may cause work, but never a loss. [Source](../decisions/backup-store-trust.md#the-rule)
2. **Probe the store's conditional writes at each start.** One that ignored `If-None-Match` let two followers overwrite each other's segments, which cannot be checked afterwards. [Source](../decisions/backup-store-trust.md#problem)
3. **Make retention a function of the catalog and the time.** It had grown by a patch for each of seven bugs, over four threads with real clocks, and each script took 30 to 140 s for one order of events.
   A model with a lying store found three mistakes of the new design within 60 seeds. [Source](../decisions/backup-store-trust.md#the-model-test)
4. **Transaction outcomes are part of the data.** Add 100, back up, add 7, restore, and resend both. A new cluster applied the 100 twice, and the same cluster confirmed the 7 that it no longer had.
   [Source](../decisions/restore-resends.md#problem)
5. **Test operations that overlap.** A restore that ran between a backup's snapshots of records and of outcomes gave a backup after whose restore a transaction applied twice. Two of the first 60 seeds found it, and the rules on paper had not.
   [Source](../decisions/exactly-once-model.md#on-the-new-code)
6. **Resume by comparing.** A progress file says nothing of what others wrote meanwhile. Merging the backup with a scan gives both resumption and the detection of conflicts, for a second read. [Source](../decisions/maintenance.md#restore-by-comparison)
7. **A base needs no single snapshot.** One for 30 TB cannot be resumed, and holds space for hours. Each record's version tells which changes it has, so any moment after the newest snapshot is exact.
   [Source](../decisions/change-feed.md#bases)
8. **Partition by volume, and keep the partitions stable.** One, 4 and 8 partitions took 9.1, 2.0 and 1.8 s for 1 GB, and need no split points. But by index modulo count, a split moved keys between them,
   and a resumed base would have lacked those. [Speed](../decisions/maintenance.md#parallel-backup), [splits](../decisions/volume-splits.md#what-went-wrong)
9. **A faster load path should add no rule to replication.** Loading files touches catch-up, recovery, salvage and the feed. Committing a transaction of one volume in that volume's log leaves replication and the feed unchanged,
   but writes small incompressible records twice. [Source](../decisions/parallel-restore.md#how-the-records-reach-the-copies)
10. **Never generate a key silently.** A job that copies only the backup's directory would make unreadable backups, and nobody would know until a disaster. [Source](../decisions/backup-single-format.md#without-a-key)
