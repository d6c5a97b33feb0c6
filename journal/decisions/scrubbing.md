# Comparing replicas

**Problem.** Checksums find damaged files, but not copies that are each intact and hold different records, as a replication defect or
a bit flip before the checksum would leave them. Nothing would notice until a failover changed the answers.

The options were compared by reasoning. Only the chosen one was built.

- *A running digest in the state machine.* It checks what was applied, not what the disk returns, and an overwrite would have to read the old value.
- *Pause writes and compare.* A 7 GB volume would stop for minutes.
- *Chosen: digest a snapshot.* Scans already capture a snapshot on every copy at one log entry. A scrub is a scan whose reply is a sum
  of record hashes, so members keep no scrub state, and a sum does not depend on where each copy's pages end.

A scan leaves out a value that is longer than its page. The digest must not, and a test alters the last bit of a 1 MiB value.

**Pace.** Pages of 256 KiB, the disk layer's largest transfer, at most one per 20 ms tick and 16 MB/s for each copy. By arithmetic, a 7 GB volume
takes about 10 minutes and a node's 85 volumes about 13 hours; records of 100 bytes are slower, at 1,000 a page. Spreading one volume over its
whole share of the week was rejected, because the snapshot keeps old versions of the whole disk. The cost to counter latency has not been measured.

**Results live in the map**, so they survive restarts and changes of owner, at one revision per scrub. Each volume has a fixed offset
in the interval. Scrubbing every volume that has no result would have made 4,096 revisions when a cluster is created.

**No automatic repair.** A mismatch means a defect of unknown extent, and with one copy per site there is no majority. The copies are
kept as evidence, and an operator decides.

**False positives.** The simulator scrubs every 5 s under all of its faults, and treats a mismatch as a violation. None occurred in three runs of 600 to 2,000 seeds.

## The rules in detail

This describes release 0.3.0. It stood in `docs/disks.md`, which keeps only what an operator acts on.

Once per `storage.scrub_interval_s`, each volume's copies also digest one snapshot, and the owner compares the digests. That finds copies that are intact but
hold different records, and reports [`REPLICA_MISMATCH`](../../docs/runbooks.md). Nothing is repaired automatically. A copy outside the majority is *outvoted*.
It still takes writes and supplies log entries, but its records are neither served nor copied, and it has no vote in later scrubs. A volume with no other current copy waits.
It counts neither as healthy nor toward the target of copies. Once rebuilt, it is scrubbed at once, even while other copies are down, and is usable when it matches.
A compared copy that has the scrub's result from neither the owner nor the map stops answering scans 20 s after it loses contact with the owner.

A node compares one volume at a time, at the lowest I/O priority and no more than 16 MB/s per copy. It skips a volume that has a syncing member, and starts
over if the volume's configuration changes. The digest covers keys, versions and values, but not stored transaction outcomes. A value of 8 KiB or more counts by its checksum, so a scrub does not read it.
`twinstore status` shows the oldest scrub, and `twinstore volume show ID` that volume's last one.
