# Search by name

## Problem

Every first page logged a pin and a close in each volume, and held a snapshot for a minute. After 128 abandoned searches, every scan and backup of the keyspace was refused.
An untagged scan of 1,008 volumes cost hundreds of milliseconds of CPU.

A first page cannot know whether a second will be requested, and the API promises that all pages share a snapshot.

## Options

| Option | Verdict |
|---|---|
| Only an explicit `singlePage` | Added, but no fix: a program that abandons its token would still exhaust the snapshots. |
| Hold nothing; on page 2, open a snapshot and check that page 1 is unchanged | Aborts every scan whose first page has a hot ledger. Kept as the fallback. |
| Read twice, and validate that nothing changed | Never succeeds on a wide range under load. |
| Lock the range | Stalls commits. |
| Share logged snapshots among searches | A counter's scan must hold every earlier write, so two a second would still fill the limit. |
| The same pin and close, in the owners' memory and evictable | Chosen. It is lost with an owner, so long scans still move to a replicated snapshot. |

The cost: a counter scan with small pages no longer survives a failover if its earlier pages have changed, or exceed 10,000 records.

## Measurements

`bench/search_load.py`, which abandons each first page, on a lab of 8 nodes with modelled disks. The 32-core host was shared and its load average was 22 to 115, so only large ratios mean anything.

Untagged scans of 1,008 volumes from 8 clients for 15 s, alternating. CPU is that of all nodes, less an idle run's.

| Version | Pages | Failed | Median, ms | CPU per page, ms |
|---|---|---|---|---|
| 0ede9cc | 93; 125; 96 | 24; 32; 16 | 428; 234; 590 | 991; 596; 1,005 |
| Owner snapshots | 1,425; 3,234; 1,713 | 0; 0; 0 | 81; 37; 69 | 41; 45; 41 |

What remains is one RocksDB seek and two thread hops per volume, so only an index makes a search cheap.

Beside 2,000 tx/s for 15 s:

| Searches | Version | Searches served | Counter transactions |
|---|---|---|---|
| 200 a second, tagged | 0ede9cc | 2,692 of 3,016, with a median of 21 s behind schedule | None refused |
| The same, five runs | New | All; median 4 to 15 ms | None refused |
| 64 clients, untagged, default volume count | 0ede9cc | 28 of 394 | None refused |
| The same, three runs | New | 9,448 to 15,249; all | None refused; p99 76 ms in two runs, and 1,016 ms in the one before the queue below |
| 64 clients, untagged, 1,008 volumes, three runs | New | 287 to 363; about half got a busy reply | None refused; p99 1,203, 849 and 114 ms, against over 1,700, 121 and 36 ms in the runs between them without scans |

Two further flood runs, one of them while North's disks were wiped, refused 7% and 31% of the counters. In the first the nodes got about half their usual CPU time from the host. Their repeats refused none,
and a control without scans also refused some at a load average of 104, so the host is the likely cause. Dedicated machines would settle it.

## Wrong guesses

- The first version let owners refuse scans when their queues were long. Under a flood, each scan was accepted by some nodes and refused by others, and 92 finished in 15 s. A queue at the
  coordinator, with two running at once, gave 642.
- Walking a volume's 128 snapshots for each eviction and tick looked negligible. With cold caches it was nearly half of the profile.
- 600 random simulator seeds did not notice a pin that skips its wait for writers, because clocks are close. They noticed a dropped late commit (22 of 108) and a close that leaves the clock alone (2 of 600).
  A scripted test covers the first.

## Not reproduced

One run on 8 machines had North's disks replaced during a flood, and lacked full redundancy 200 s after the load ended. With 100 MB preloaded in the lab, 0ede9cc recovered 7 s after the load, and this version in 0 and 8 s. The cause is unknown.
