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
