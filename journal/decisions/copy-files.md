# Copying a volume: the storage's half

## Problem

A copy passed through the event loops as protobuf cells, and then through the target's memtables, flushes and compactions. To fill the registry's link each node must export or ingest 55 MB/s,
which is 160 MB/s of records that compress 3:1, and as much again for its site's second copy, on 4 cores beside live load.

## Options

| Option | Verdict |
|---|---|
| Ship the source's own tables | No CPU per byte, but RocksDB 7.8 imports them only as a new column family ([large-values.md](large-values.md)). Not built. |
| The source builds tables with zstd blocks | The target only writes. But the source, which carries the whole live load, pays for iterating, building and compressing; small blocks compress worse; and a table names its generation. Not built. |
| **The source sends a sorted zstd stream, and the target builds tables and value files** | Chosen. A chunk can be forwarded unchanged, and its size is independent of the files'. |

## Cost

```sh
twinstore-transfer-bench DIRECTORY --kind photos|records|json --megabytes 280 [--uncompressed | --by-record]
```

CPU seconds per GB of cells, with 28 volumes and three alternating runs. The 32-core virtual machine had a load of 20 to 65. The target's figure is the difference of two phases, and includes later compactions.
`--by-record` is the control: pages and batches on today's store, without the former protobuf and event loop costs. It reads photos from the page cache, where an export reads the device.

| Cells | Method | Source | Target | Disk bytes per stored byte | Cell bytes per byte sent |
|---|---|---|---|---|---|
| Photos of 100 KB | By record | 1.0; 0.6; 0.7 | 1.6; 1.8; 1.7 | 1.0 | 1.00 |
| | Chunks | 0.9; 1.0; 1.0 | 1.5; 2.5; 2.2 | 1.0 | 1.00 |
| Random records of 300 bytes | By record | 2.2; 1.9; 2.1 | 12.5; 11.7; 12.0 | 2.0 | 1.00 |
| | Chunks | 3.4; 3.5; 4.4 | 5.8; 4.6; 4.8 | 1.0 | 1.05 |
| | Uncompressed chunks | 1.3; 1.7; 2.1 | 4.3; 4.9; 5.1 | 1.0 | 0.98 |
| JSON-like records of 300 to 1,000 bytes | By record | 1.3; 1.7; 1.5 | 9.2; 8.5; 8.8 | 3.0 | 1.00 |
| | Chunks | 4.2; 4.8; 3.7 | 6.8; 5.1; 5.6 | 1.0 | 4.84 |
| | Uncompressed chunks | 1.8; 1.3; 1.2 | 5.2; 5.3; 4.9 | 1.0 | 0.99 |

Photos gain no CPU here; they gain by leaving the event loop and the page cache. Over half of their cost is the virtual device's notifications and interrupts.

## Roofline

The floor is the library and kernel work that this design cannot avoid, from one profile of the same runs.

| CPU seconds per GB | Floor | Measured | Cores at the required rate |
|---|---|---|---|
| Photos, source | 0.7: read, one checksum | 1.0 | 0.06 at 55 MB/s |
| Photos, target | 0.7: one checksum, write, sync | 2.2 | 0.3 for two copies and one export |
| JSON, source | 3.6: read, LZ4 decoding, zstd at level 1 | 4.2 | 0.7 at 160 MB/s |
| JSON, target | 3.6: zstd decoding, LZ4, write | 5.6 | 2.0 for two copies and one uncompressed export |

Going lower needs tables that travel unchanged, at least for the second copy. That would remove about half of the target site's cost, and was not built.

## What went wrong first

- **Ingested tables were compacted anyway:** 2.2 bytes were written per byte, as many as by record, and the target took 11 s/GB. While the last level is below 8 flushes, RocksDB compacts level 0 straight into it. Each
  finished volume causes a flush, whose tiny table spans all keys, so every fourth rewrote the disk. One table in the level above ends that. A higher level 0 trigger would have slowed every read. This step alone brought the bytes to 1.0.
- **Buffered writes** reached only 160 to 260 MB/s on separate machines, against over 1,100 with `O_DIRECT`. On this machine the change left the CPU time of photos the same.
- **Ingested cells could outlive the header that names them.** To save a flush, the first ingestion did not wait for earlier writes. After a crash, a copy that then caught up from the log kept those cells for good. The simulator
  found it as a second generation. The first ingestion now follows a flush.
- **Level 1 on random records** costs 2 s/GB for 7% fewer bytes. It stays, because the link is the limit and that is 0.1 cores.
