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
A deployment has a device for each directory, and at 20,000 tx/s each of the brief's 576 would write 1 MB/s.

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

## Wrong guesses

- **Flushes.** All disks did flush together, at twice the mean byte rate, and the log filled new segments with zeros meanwhile. Spreading them left the stalls as they were.
- **Discards.** The file system is mounted with `discard`, and PostgreSQL deletes no files. With every deleted file kept by a hard link, p99 at 18,000 to 22,000 tx/s was still 86 to 675 ms.
- **BBR.** The machine's default congestion control limits a connection to four packets for 200 ms of every 10 s, which fitted the stalls' length. Reno on every socket changed nothing that three noisy runs could show, and was dropped.
- **More nodes.** Eighteen instead of twelve use more of the 20 cores, but cost 35% more per transaction, and their p99 passed 50 ms no later. The generator and the link then take 9 to 10 of their 12 cores, and stall too.
- **A profile gains 3 to 7%,** as an earlier prototype suggested. CPU per transaction at a fixed rate indeed falls by only 2 to 5%, because the loops spend the rest on smaller batches.
- **No zero-filling.** This device takes 20 us per operation and 0.7 us per KB. A sync into unwritten extents needs about two more operations, so it wins only for frames above 60 KB. Not built.
