# Data growth and other paths

The figures and commands are in [performance-0.1.md](performance-0.1.md). "Old" is commit bee2b94. Old and new
alternated on one 8-core virtual machine, unless stated otherwise.

## Blob garbage collection: the worst gap

Single calls were 4 to 13 times slower than the hardware allows, with flat profiles. Storing one GB of photos after another showed something worse: each GB
took longer than the last (8.8, 11.5, 13.7, 21.1 and 23.8 s on a loaded machine), and a node's memory grew from 90 to 927 MB. That was probably the cell backlog, which fails a disk at 1 GiB.
No blob file was more than 90 file numbers old, although no photo had been overwritten.

RocksDB relocates every blob that a compaction meets in the oldest 25% of the blob files, whether or not they hold garbage. The tables that refer to
photos are tiny, so each compaction met all of them. The cost of a flush thus grew with the data stored.

| Option | Result |
|---|---|
| No collection | Not built. A file would be freed only when its last blob dies. |
| A small fixed cutoff | Not built. It still rewrites a fixed share, and frees space too slowly under overwrites. |
| The longest run of oldest files that is 25% garbage | Rejected on paper. A relocated blob is garbage in its old file, so one collection would justify the next for ever. |
| **The run of oldest files that maximizes 3 x garbage - live bytes** | Chosen: `BlobCollector` sets the cutoff after each compaction. |

The writer applies the cutoff. `SetOptions` enters the write queue, so the compaction thread could deadlock with a stalled write.

| 5 GB of 100 KB photos, after 1 GB | Old | New |
|---|---|---|
| MB/s | 81; 71; 62 | 143; 143; 148 |
| p99, ms | 40; 61; 70 | 12.9; 12.7; 12.9 |
| Device bytes per photo byte | 12.8; 13.9; 15.7 | 4.15; 4.15; 4.17 |
| Node CPU per photo, ms | 6.0; 6.3; 7.0 | 2.6; 2.7; 2.5 |

The old device bytes were 7.8 for the first GB. The new build also had the partitioned indexes and the limit on open files, which write no fewer bytes.

Costs:

- Under uniform overwrites of 25,000 values of 16 KB, for 120 s at 200 tx/s, blob files took 1.23 to 1.54 times the live bytes (old: 1.31 to 1.56), and a node wrote 14% more.
  That is one run each, side by side.
- The needless rewriting also merged small files. A full disk now has tens of thousands, so `max_open_files` is 8,192. Merging them once was not tried.
- Garbage in young files waits until the older files are worth relocating too. RocksDB 7.8 can select only by age.

## Partitioned indexes and filters

Guess: whole index and filter blocks would wreck latency once they outgrew the block cache. That was wrong at this size, because the page cache still held them.
With an 8 MiB cache and 10 million keys, p99 was 18.8 ms, and 19.0 ms with partitions on another machine. With a 2 MiB cache:

| 10 million keys | Whole | Partitioned |
|---|---|---|
| Bytes read from files per transaction, KiB | 1,034; 1,044; 974 | 59; 51; 47 |
| From the device, KiB | 42; 48; 46 | 54; 42; 36 |
| CPU per transaction, us | 4,476; 4,599; 4,339 | 4,260; 4,238; 3,738 |
| p99, ms | 23.9; 24.3; 14.8 | 19.2; 32.8; 9.9 |
| p99 with 1 million keys, ms | 12.9; 17.3; 21.8 | 13.4; 18.2; 17.5 |

Partitions save 5 to 14% of the CPU and no measurable latency. They were kept because at 30 TB a node has about 2.4 GB of these blocks, and what the page cache
does not hold costs 330 KB a read. Their cost when everything fits in the block cache, two more cache look-ups a read, was not measured.

## JSON

A scan took three times as long in JSON as in protobuf, and the profile showed the construction and destruction of Boost.JSON values. The encoder now appends
to the output directly. The decoder parses into an arena, and finds the end of a string with `memchr`. The three were not measured separately.
The benchmark's client uses the same codec, so a client in another language gains only the node's part.

| | Old codec | New codec |
|---|---|---|
| Wide scan, records/s | 67,900; 67,100; 63,500 | 104,700; 100,500; 98,700 |
| Get of 1 MB, ms | 10.1; 9.2; 9.5 | 5.8; 7.0; 6.7 |
| Put of 1 MB, ms | 21.8; 19.4; 20.8 | 13.3; 15.4; 13.8 |
| Get of one record, ms | 0.23; 0.26; 0.22 | 0.27; 0.24; 0.29 |

The first version called `memchr` for every quote, and tripled the time to decode 8 MiB of escaped quotes. It now falls back to the byte loop at the first
escaped quote. That input takes 44 to 46 ms, against 24 to 42 ms before, on a loaded machine.

## Left

- A large value is copied at each stage of a put, and a quarter of the profile was the kernel clearing new pages.
- On a hard disk, a scan of photos reads them in key order, which is random in the blob files.

## Measuring

- The virtual machines return free memory to their host, and touching it again runs at 200 MB/s. `bench/data_growth.py` therefore allocates most of it once.
- A restart at 4,095 volumes seemed to take 0.3 s. The empty volumes had been rebuilt elsewhere, so the cluster was healthy without the node. The script now also waits for its disks.
