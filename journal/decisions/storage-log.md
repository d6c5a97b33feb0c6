# The disk log

## Problem

Every commit waits for one sync on each member of its write set, so the log's write-and-sync time is the floor of
counter latency. A disk holds about 28 replicas. With a log for each, a disk would sync once per replica; with RocksDB's
write-ahead log as well, every value would be synced twice. So each disk has one log with group commit, and RocksDB
runs without its own. Those two alternatives were not built or measured.

## How to write it

One thread, sequential 4 KiB writes, each durable before the next, 2 s per run:

```sh
fio --name=log --directory=DIR --rw=write --bs=4k --size=32m --runtime=2 --ioengine=psync OPTIONS
```

The machine is a 32-vCPU KVM guest with one virtio disk and ext4 without a journal. Compilers and test clusters shared
it, at a load average of about 60 in the first set and 90 to 170 in the second. The options alternated within each set.
Figures are writes per second.

| File | Sync | OPTIONS | First set | Second set |
|---|---|---|---|---|
| Appended | `fdatasync` | `--fallocate=none --create_on_open=1 --fdatasync=1` | 336, 312, 890 | 318, 503, 435 |
| Appended | `O_DIRECT`, `O_DSYNC` | `--fallocate=none --create_on_open=1 --direct=1 --sync=dsync` | 332, 862, 843 | 291, 353, 444 |
| `fallocate` | `O_DIRECT`, `O_DSYNC` | `--fallocate=native --direct=1 --sync=dsync` | 341, 3,089, 1,354 | 448, 687, 479 |
| Written in advance | `fdatasync` | `--overwrite=1 --fdatasync=1` | 472, 3,198, 1,659 | 499, 691, 237 |
| **Written in advance** | **`O_DIRECT`, `O_DSYNC`** | `--overwrite=1 --direct=1 --sync=dsync` | 424, 4,799, 2,478 | 517, 553, 425 |

The noise is as large as the differences. The chosen option beat appending with `fdatasync` in five of six rounds, by
1.1 to 15 times, and lost one by 2%. The runs do not rank the last three rows. An earlier measurement on the same
machine without that load gave the chosen option 3,738 and 5,466, against 804 and 2,143 for appending with `fdatasync`, and 2,641
and 4,157 for `fdatasync` on a file written in advance.

The other reasons for the choice: a sync changes no file metadata, a commit is one system call, the log does not evict
cells from the page cache, and a failed write leaves no cached page that a later read could take for stored data. The
cost is that each log byte is written twice, first as a zero, and that each commit writes at least 4 KiB. Reusing trimmed
segments would save the zeros; it was not tried.

## Fault injection

`enable_fault_injection` tracks each file's unsynced bytes, so that a test can lose or tear them, and lets a signal fail
disks. It is off by default for that second reason, and is for test clusters only. Its overhead was not measured.

## Evidence

`tests/storage/model_test.cc` runs random operations against a model, with 12 crashes per case, some of them during
recovery. It passed 120 further cases with other seeds. Three deliberate bugs tested the test: trimming the log before the
cells are flushed, and skipping RocksDB's file syncs, each failed all six cases; zeroing the last partial block on reopening
failed the disk with a checksum mismatch.
