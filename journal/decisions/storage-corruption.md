# Damage to a disk's files

## Problem

The first design answered one bad RocksDB block by moving all cells to `cells.damaged`, in place of any earlier damaged
copy, and starting empty. Reading the code showed three faults: a second incident deleted what might be the last copy of
acknowledged data, one block cost every volume of the disk, and data that nobody reads was never checked.

## Repair

| Option | Verdict |
|---|---|
| Delete the damaged volume's range in place | Rejected without a trial. Compaction still has to read the bad block, and a table file spans several volumes. |
| RocksDB's `RepairDB` | Rejected without a trial. Dropping a file exposes older versions of its keys under a newer header, which is a wrong answer. |
| Copy each readable volume to a new database, and keep the old one | **Chosen.** A volume is exact or empty. It needs space for a second copy, and the disk is out of service meanwhile. |

The disk cannot know whether another copy exists, so it never deletes a quarantine. A volume that starts empty keeps its
log: on a lab cluster with one damaged blob file, five of the disk's six volumes were copied or had no cells, the sixth was
rebuilt, and the cluster was healthy when checked 12 s after the node started.

## Verification

RocksDB's `VerifyChecksum` reads through the page cache, skips blob files, and cannot be paced or resumed. Instead, RocksDB
stores an XXH3 checksum of each whole file, and the verifier reads one file at a time with `O_DIRECT`. Recovery repeats the
same direct read; with cached reads it could find the file intact and reopen the disk forever. The verifier's effect on
counter latency was not measured.

## What the tests found

- Debian's RocksDB 7.8 is built with assertions. `VerifyChecksum` on an intact read-only database with
  `avoid_unnecessary_blocking_io` fails one, which ended the process. A test of power loss during repair found it.
- A file's size was read by path after opening it. When compaction deleted the file in between, the verifier hashed no
  bytes and failed a healthy disk. The model test found it once, under AddressSanitizer on an overloaded machine.

Two more came from reading the code, and now have tests:

- RocksDB takes a shortened `MANIFEST` for a torn write, opens at an older state, and deletes the newer tables. The log
  may already be trimmed past that state. The log's manifest now records RocksDB's durable sequence number, and a
  read-only open checks it first.
- A removed volume's space was freed only if later writes caused a compaction. Removal now schedules one.

## Unreadable sectors

An `EIO` used to fail the disk without marking any file. It reopened unchanged and failed at the next read of the sector, or never
opened if recovery needed that sector.

- *Count failures and discard the disk.* Rejected: it cannot tell a sector from a cable, and loses every volume for one block.
- *Return zeros, and let the checksums find them.* Rejected for RocksDB and for log replay, which both take a zeroed tail for a torn write.
- *Chosen:* the file layer confirms the error block by block against another file of the same device, and reports data loss. Log scans
  get zeros and a count, so they keep the other frames of the segment, and a count above zero during replay renews the UUID.

It is tested with injected errors, not with a failing device.

## Full file systems

RocksDB cannot open for writing without creating files, so a full disk could never free space. A read-only mode would serve its volumes
but could not remove one. The disk now keeps a reserve file. A reserve sized from the capacity was rejected, because the lab's 576 disks share one file
system. Half of the released space goes back into the reserve at once, or live writes could use it all.

The capacity was the file system's size, while the used bytes counted only the disk's own files. A file system that another program filled
therefore never looked full.

Refusing writes whenever a member is over 95% would let one disk stop most transactions, since they span several volumes. Evicting it always would
cascade through a site that is full everywhere. So it is evicted only while the site has room. That also keeps a reopened full disk from taking writes again.

## Verification and repair in detail

This describes release 0.3.0. It stood in `docs/disks.md`, which keeps only what an operator acts on.

Each disk reads its manifest, log segments, table files and large values from the device, bypassing all caches, at least
once per `storage.scrub_interval_s` (default 7 days). A pass starts every 70% of the interval and is spread over 25% of
it, one file at a time and at the lowest I/O priority. After a restart it resumes from progress that is saved about once a
minute. `twinstore disk list --json` shows `lastVerificationMicros` for each disk.

Each pass starts with the catalog, and each generation's `state`, `MANIFEST` and `CURRENT`.

| Damage | Result |
|---|---|
| A log frame | Its entries are lost. The other entries stay. |
| A segment's header | The segment goes to `quarantine/UUID/`. |
| The manifest | It is rebuilt from the segments. |
| Any file of a volume | That volume's files move to `quarantine/UUID/cells/`, which needs no free space. It starts empty and keeps its log entries. Other volumes stay as they are. |
| One copy of the catalog | It is rewritten. Nothing is lost, and the UUID stays. |
| Both copies of the catalog | All volumes move to the quarantine. |

Only damage that two attempts find counts. The disk stays failed while its cells are verified, and the node's log names each damaged volume.

An unreadable sector is damage to the file that holds it. A 4 KiB block counts as unreadable if three reads of it fail, and
another file of the disk is readable after each. A device that fails every read is therefore left unchanged. An unreadable
sector at the end of the log is never taken for a torn write. Replace a device that has such sectors.
