# What limits the commit rate: one device, then the event loops

Model-written. Six nodes a site on 20 cores, four copies, a 4 ms link, a million keys. Unless stated, each figure is from three alternating runs on a virtual machine with 32 AMD EPYC cores and one virtual disk.

## Problem

bb15d4e passed 21,700 tx/s for 5 s, but only 13,500 for 20 s. Stalls of 100 to 240 ms failed the longer steps while 8 cores were idle, and their cause was unknown.

## Finding the cause

A temporary build logged each event loop that was 12 ms late, each log write above 15 ms with its time in the device, each late packet of the link emulator, and a sample of the late transactions.

| Place | Events above 30 ms in a run of 50 s | |
|---|---|---|
| Log writes | 3,200 to 6,400 | The long ones took 60 to 350 ms **inside `pwrite()`, on all 12 nodes at once** |
| Nodes' loops | 110 to 360 | Nearly all with their CPU busy, while the hypervisor withheld up to 10 cores |
| Generator's loops | 0 to 5 | |
| Link emulator | 0 | |

With the disk directories in memory, the long stalls are gone, and 24,000 tx/s have a p99 of 36 and 40 ms (245 in one run). **The 24 directories share one device, and that is the limit.**
At 20,000 tx/s it receives 450 to 650 MB/s. Another virtual machine's device took 530 MB/s of plain synced writes with a worst latency of 21 ms in one probe and 96 ms in the next, so the limit depends on the host.

| Bytes per transaction with 1,800 bytes of values | KB |
|---|---|
| The commit record, four copies | 9.1 |
| The volumes' entries, four copies | 10.1 |
| Repeated blocks, flushes and compactions | 2 to 8 |
| Zero-filling, until the log has reached its retention | 19 |

A quarter of the first two rows is not values, so no encoding halves them. Only logging each value once per copy would, and both ways were rejected before:
prepares in the volumes' logs take [24 syncs](commit-log.md), and one shared log leaves [the feed, salvage and catch-up](commit-path-work.md#not-built) without their source.
A deployment has a device for each directory, and at 20,000 tx/s each of the registry's 576 would write 1 MB/s.

## Changes

| Change | Own gain | Method |
|---|---|---|
| Volumes are flushed in turn, one share at each new segment, before trimming needs it | Peak write rate 292 to 166 MB/s, and p95 198 to 155, at an equal mean of 101. **No gain in p99** on the shared device. | Intervals of 0.25 s over 39 s, four nodes at 2,500 tx/s, both builds at once, one run; the p99 from three runs |
| Profile-guided optimization | See below | Disks in memory, steps of 4 s |

| tx/s; p50 / p99, ms | Without a profile | With it |
|---|---|---|
| 24,000 | 34 / 245; 28 / 40; 26 / 36 | 26 / 37; 23 / 33; 23 / 32 |
| 28,000 | 38 / 66; 35 / 61; 33 / 52 | 29 / 45; 26 / 38; 26 / 38 |
| 32,000 | 61 / 164; 54 / 152; 64 / 160 | 35 / 107; 29 / 43; 29 / 42 |

The highest rate rises by about a sixth. That profile was recorded with the same transaction and on all libraries. The committed one has conditions and lookups, and covers the ten libraries of the commit path.

The profile is stored in the repository, so that the tested program is the shipped one and a build needs no cluster. The price is a binary file of 1.7 MB, and that a changed function loses its profile until `scripts/update-profile` runs.

## The device stalls when its host lacks CPU

A second study, of 5786da36 on other machines of the same kind, looked for a setting that raises the rate on the disk. **It found none, and changed nothing.**

At 13,200 tx/s the device takes 28.6 KB a transaction: 21.7 of log frames, 5.1 of tables, and no zeros. It serves 6,300 log writes and 4,400 flushes a second. About 6,000 further writes are probably inodes,
which this ext4 without a journal adds to each sync. A C program with 24 threads got 36,000 to 40,000 synced writes of 4 KiB a second from it, or 2,500 MB/s in writes of 256 KiB, and none took over 8 ms. So neither operations nor bytes are near a fixed limit.

The program then imitated the cluster: 24 files with 64 KiB synced every 4 ms, and 105 MB/s of tables that it created and deleted, or 500 MB/s in all.

| State of the machine | Mean write, ms | Worst write of each run, ms |
|---|---|---|
| Idle, on a quiet host; 16 s | 0.4 to 0.6 | 11; 9; 8 |
| With 28 threads that compute and sleep, alternating with those runs; 32 s | 1.1 to 2.5 | 21; 14; **214** |
| Idle, while the host withheld 3 cores; 40 s | 5.3 to 9.9 | **182** |
| The same without tables; and with logs of 16 MiB instead of 288 | 4.0 to 6.6 | 77; 98 |

The stalls thus occur without Twinstore, and in these runs only when the machine is busy or its host is. The virtual device is probably a thread of the host that competes with the virtual CPUs; that cannot be seen from inside.
Fewer bytes would still shorten the queue after a stall.

One cluster without the profile changed these settings between steps of 3 s. Cells are p50 / p99 in ms; a star marks a step in which log writes took over 20 ms.

| Setting | 17,000 tx/s | 22,000 tx/s | Syncs a second; CPU, us, in the best step at 17,000 |
|---|---|---|---|
| Unchanged | 30 / 109\*; 27 / 37; 30 / 67\* | 34 / 105\*; 34 / 47 | 5,700; 821 |
| A busy loop does not space its syncs | 30 / 110\*; 25 / 51; 30 / 76\* | 128 / 279\*; 34 / 102 | 10,100; 850 |
| It spaces them by 8 ms instead of 4 | 34 / 122\*; 29 / 38; 33 / 73\* | 48 / 83\*; 36 / 51 | 3,200; 798 |
| It does not space its proposals | 32 / 87\*; 25 / 35; 25 / 37 | 37 / 61\*; 89 / 199\* | 5,600; 843 |
| It polls at most every 0.3 ms | 32 / 105\*; 28 / 48\*; 28 / 57 | 39 / 84\*; 39 / 92\* | 5,500; 802 |
| It polls at most every 0.7 ms | 37 / 98\*; 46 / 108\*; 32 / 42 | 38 / 53; 48 / 118\* | 5,600; 732 |
| No partner commits | 29 / 40; 32 / 68\*; 26 / 38 | 34 / 51; 38 / 76\* | 5,700; 809 |
| Writes without any sync, which is unsafe and only a bound | 30 / 57\*; 25 / 34; 26 / 36 | 41 / 93\*; 36 / 60\* | None; 807 |

Halving the syncs, or dropping them, leaves the stalls. Proposals without spacing save 2 ms, but [double or triple the syncs of members that are not busy](storage-throughput.md#fewer-syncs), and showed no higher rate.
The unchanged step without a stall passed 22,000 tx/s on the disk.

**The disk does not explain 886 us against 504 in memory; the rate does.** The twelve loops stay nearly busy at any high rate, and batch more as it rises. With conditions, one run took 984, 892, 817 and 765 us from 11,500 to 17,500 tx/s on the disk,
and 759, 704 and 622 us from 20,000 to 26,400 in memory. Of the 892 us, the loops took 415 in user space and 352 in the kernel, and the disk threads 111.
A profile of six saturated nodes is still flat: `send` with its callees 11%, OpenSSL 10%, `memmove` 5%, and no function of Twinstore above 1.2%.

## Wrong guesses

- **Flushes.** All disks did flush together, at twice the mean byte rate, and the log filled new segments with zeros meanwhile. Spreading them left the stalls as they were.
- **Discards.** The file system is mounted with `discard`, and PostgreSQL deletes no files. With every deleted file kept by a hard link, p99 at 18,000 to 22,000 tx/s was still 86 to 675 ms.
- **BBR.** The machine's default congestion control limits a connection to four packets for 200 ms of every 10 s, which fitted the stalls' length. Reno on every socket changed nothing that three noisy runs could show, and was dropped.
- **More nodes.** Eighteen instead of twelve use more of the 20 cores, but cost 35% more per transaction, and their p99 passed 50 ms no later. The generator and the link then take 9 to 10 of their 12 cores, and stall too.
- **A profile gains 3 to 7%,** as an earlier prototype suggested. CPU per transaction at a fixed rate indeed falls by only 2 to 5%, because the loops spend the rest on smaller batches.
- **No zero-filling.** This device takes 20 us per operation and 0.7 us per KB. A sync into unwritten extents needs about two more operations, so it wins only for frames above 60 KB. Not built.
