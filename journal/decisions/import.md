# Import speed, and a full site

Earlier steps are in [maintenance.md](maintenance.md#import).

## Speed

An import ran at 36 to 143 MB/s on a device where `dd` writes 960. The cluster and the method are those of
[the figures of 0.1.0](#speed-of-backup-restore-and-import-in-010-moved-from-the-manual-on-2027-01-08). The nodes were of commit fdb316e throughout, and the clients alternated. Each cell has three runs, in seconds.
The third round, except in the first column, lost 5 to 24 core-seconds to other tenants.

| Client | 100 KB, JSON Lines | 100 KB, CSV | 400 bytes, JSON Lines | 400 bytes, CSV |
|---|---|---|---|---|
| Before | 7.3, 7.3, 7.0 | 17.7, 16.1, 20.9 | 8.4, 8.8, 11.0 | 9.9, 10.3, 12.2 |
| Parallel blocks, without libcsv | 6.1, 5.8, 5.9 | 5.9, 6.0, 7.8 | 8.2, 7.4, 10.1 | 7.7, 7.9, 10.1 |
| Also one volume per batch | 5.2, 4.3, 5.4 | 6.1, 5.8, 7.7 | 6.6, 7.4, 8.7 | 6.7, 6.9, 9.5 |

Two earlier runs of the second client, of 28 and 44 s, overlapped another load test on the machine.

- **Parsing.** One thread parsed the file twice. libcsv read 155 MB/s, so the checking pass alone took 8.6 s. Threads with libcsv would have kept its 17
  core-seconds, so a splitter replaced it; the two changes were not timed apart. The splitter and libcsv agreed on 5 million random inputs of up to
  13 bytes, each cut at a random block boundary. `variants` found no misread in 97 rewritten files.
- **Batches.** They were split by hash modulo 32, so each spanned all volumes of its keyspace unless their count divided 32. The clue was a run with
  `--volumes 8`: 4.3 s instead of 7.1. One volume per batch saves the nodes 12 to 19% of their CPU. It gained nothing for large CSV records, where the client
  still spends 11 core-seconds of a shared machine.
- **Cost.** Up to 64 batches now run at once, not 32. Beside 500 tx/s, counter p99 was 120, 99 and 166 ms before, and 128, 128 and 142 after. There admission
  control sets the pace: 25, 22 and 27 s before, and 22, 24 and 26 after.

What remains is in the nodes:

| Records | Cause |
|---|---|
| 100 KB | The device receives 5.1 to 5.4 GB for 1 GB. Four are the logs and cells of two copies; the fifth was not traced. Allocating page cache, mostly for blob files, took 16% of the machine. |
| 400 bytes | 27 to 32 µs of CPU a record, and 7.7 bytes written for each byte. The profile is flat: building tables takes 8% of the machine, prepares 7%, and `memmove` 5%. |

In both profiles, etcd took 10% of the machine.

## A full site

A full disk and a busy cluster both answer `resource_exhausted`, so an import waited without limit and printed nothing.

| Option | Result |
|---|---|
| A limit on all busy waits | A short one ends an import that should outlast the peak hours, and a long one hides the full disk. |
| Another error code | Clients and checkers would have to learn that it also means "nothing was applied". |
| Infer it from the long `Retry-After` | It would break when admission control changes its delays. |
| A header, `Twinstore-Disk-Full` | Chosen. A busy import still waits without limit, and now prints the refusal. |

## Speed of backup, restore and import in 0.1.0 (moved from the manual on 2027-01-08)

Wall time of each command, three runs each, on one 8-core VM. It also ran the cluster
(`twinstore-lab up --nodes-per-site 2 --disk-groups 2 --disks-per-node 1 --copies-per-site 1 --bypass-link`) on the same device, where `dd` with
`conv=fsync` writes 830 to 960 MB/s. The input files were in the page cache, and `import` and `restore` wrote to an empty cluster.

| Records | Size | `create` | `verify` | `restore` | `import` of JSON Lines | `import` of CSV |
|---|---|---|---|---|---|---|
| 10,000 of 100 KB | 1,000 MB | 520 to 630 MB/s | 1,640 to 2,330 MB/s | 205 to 225 MB/s | 185 to 230 MB/s | 130 to 170 MB/s |
| 1,000,000 of 400 bytes | 442 MB | 300 to 310 MB/s | 800 to 920 MB/s | 62 to 64 MB/s | 51 to 67 MB/s | 47 to 66 MB/s |

`restore` and `import` are the commands of commit 77a8bf5 with the nodes of fdb316e. In three of the four `import` cells, the slowest run lost most of a core to other tenants.

With large records the device is the limit: it receives about 5 GB, of which 4 are the log and the cells of two copies. With small records it
receives 3.4 GB, and the limit is the nodes' CPU, at 27 to 32 µs a record.

The priority of these commands protects counters from refusal, not from delay. With the small records and 500 transactions a second on that VM:

| Beside | Nothing | `create --partitions 1` | `create` | `import`, which then takes 22 to 26 s |
|---|---|---|---|---|
| Counter p99 of each run | 6 and 13 ms | 19 and 33 ms | 54 and 43 ms | 128, 128 and 142 ms |

## Batches and repeated keys

This describes release 0.3.0. It stood in `docs/cli.md`, which keeps only what an operator acts on.

`import` reads its file twice. The first pass checks every row; a bad row, or one that the token may not write, is named by its line, and nothing is written.
A file that is modified meanwhile is an error, with exit code 3 once the second pass has begun.
That pass commits batches of one volume, of up to 500 rows and 512 KiB or one larger row. It sends as many at a time as the link's rate allows, at most 64,
so the link need only carry one batch within the timeout. It waits while the cluster is busy. A
[full disk](../../docs/disks.md) stops it with exit code 3 and the disk's name. Each batch is atomic, and the whole import is not. A row is compared with the stored record:

Of several rows with one key, the first wins; with `--overwrite`, only the last is written, and the others count as unchanged.
Finding them takes 8 bytes of memory per row, plus the repeated keys, and another pass if there are any.
