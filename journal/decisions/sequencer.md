# One sequencer and one log: faster on one machine, and not adopted

Model-written.

## Problem

The commit path ended at 0.9 times PostgreSQL's rate on one disk and 1.6 times in memory, against a target of 2.5. An [earlier prototype](commit-path-work.md#problem) with one sequencer had reached three times the rate of 160e5a6,
but it checked neither conditions nor transaction ids. The question was whether those two would use up its advantage.

## The prototype

Commit 4790fc6d has it as `bench/sequencer-prototype.patch`, which applies to 160e5a6. It is 510 lines on that commit's HTTP server, transport and RocksDB options.

1. Any node passes a commit to one sequencer in the north. That checks the id and the conditions in two tables in memory, assigns a version, and closes an epoch every 2 ms.
2. Two nodes of each site sync the epoch, once. There are no locks, votes or volume logs, so a value is logged once per copy and crosses the link once.
3. The owners, all in the north, receive the epoch meanwhile and delay reads of its keys until it commits. The other three copies receive their cells every 60 ms.
4. The outcome is a cell of the transaction, so it is logged and stored in four copies. A resend or a failed condition is answered when the open epoch commits.

Every start checks that twelve concurrent resends commit once, that one of twelve competing conditional writes wins, that an id with another request is refused, and that `GetTransaction` agrees.
The generator checks each value and each conditional replacement, and found no wrong answer. With the check of conditions turned off, it found 144 in one second of Zipf keys.

## Comparison

The prototype and 5786da36, built with its profile, ran alternately three times on a virtual machine with 32 AMD EPYC cores and one virtual disk. Each had 12 nodes on the same 20 cores, four copies, a 4 ms link and a million keys.
A transaction reads three keys, and writes six on condition that those three are unchanged. The rate rose by 15% until two steps in a row failed. Steps took 8 s on the disk and 4 s in memory, with no longer confirmation.
Twinstore started at 11,500 tx/s on the disk, after a warm-up of 20 s and with a preloaded library that counted its writes. In memory it started at 20,000, and the prototype at 30,400.

```sh
# In 160e5a6 with the patch; NEW is a built checkout of 5786da36. Without PROTOTYPE, it measures Twinstore.
PROTOTYPE=1 bench/shared_log/run.py NEW/bench twinstore --bin NEW/build/release/bin --rounds 1 --measure max --copies 4 --link-rtt-ms 4 --keyspace state \
  --key-count 1000000 --conditions --lab-arguments "--nodes-per-site 6 --cache-mib 256 --write-buffer-mib 256" --start-rate 20000 --warm-up-s 5 --step-s 8
```

| On the disk | Twinstore | Prototype |
|---|---|---|
| Highest tx/s with p99 under 50 ms | 13,200; under 11,500\*; under 11,500\* | 26,400; 23,000; 30,400† |
| p50 / p99 there, ms | 20 / 27; 26 / 66\*; 21 / 52\* | 18 / 31; 18 / 30; 21 / 42 |
| CPU per transaction there, us | 892; 1,001\*; 979\* | 215; 239; 201 |
| Device KB per transaction there | 28.6; 42.0\*; 34.7\* | 18.1; 19.0; 16.7 |
| Device flushes a second | 4,400; 2,200\*; 2,900\* | 1,400; 1,400; 1,300 |
| Steal there, cores | 0.0; 1.9; 0.1 | 0.0; 0.0; 0.0 |

| In memory | Twinstore | Prototype |
|---|---|---|
| Highest tx/s with p99 under 50 ms | 20,000; 20,000; 26,400 | 35,000; 30,400; 30,400 |
| p50 / p99 there, ms | 23 / 38; 25 / 35; 29 / 42 | 23 / 44; 20 / 36; 20 / 34 |
| CPU per transaction there, us | 759; 679; 546 | 179; 186; 192 |
| Steal there, cores | 0.0; 0.6; 0.0 | 0.0; 0.0; 0.0 |

\* The first step failed, and no lower rate was tried. The figures are of that step, in which the logs were still being filled with zeros. † After it had failed 26,400 with a p99 of 142 ms.

**The prototype has twice Twinstore's rate on the disk, in the one pair in which both passed a step, and 1.5 times in memory, with about a quarter of the CPU time.** Conditions and ids did not use up its advantage.
It uses only 5 to 7 cores at its limit. Its one sequencer is the likely ceiling in memory; that loop was not profiled.

PostgreSQL did not run here. [Its rates on another machine of this kind](../measurements/commit-path-against-postgresql.md), without conditions, would put the prototype at about 1.6 times on the disk and 1.7 in memory. That too would miss the target.

## What the prototype lacks

| Missing | Consequence |
|---|---|
| Failover, recovery, catch-up and rebuilds | Nothing reads its log. The loss of any log copy or owner stops all commits. A new sequencer would first have to load the versions and the ids. |
| Owners at both sites | Every commit and read of the south would cross the link. In this comparison its reads never did, and half of Twinstore's owners were across it. |
| More than one sequencer | One loop caps the cluster near 30,000 tx/s. An older Twinstore [committed 36,000 on 48 machines](commit-log.md#on-48-machines-2027-01-08), though far above the latency limit. |
| Bounded memory | The sequencer keeps a hash of every key and id, and the owners every record. Five days of ids at 2,000 tx/s would take over 20 GB. A hash collision would give a wrong answer. |
| A log per volume | The change feed, salvage and the catch-up of one disk read those logs. |
| Controllers, etcd and heartbeats; tokens, validation and admission | Its CPU figures omit them, and Twinstore's include them. |
| Adds, deletes, large values, range conditions, scans and snapshots | A read of several keys is not one snapshot either. |

## What could be taken from it

| Idea | State |
|---|---|
| Copies write sorted tables, without a memtable | [Taken](volume-files.md#sorted-runs-instead-of-memtables). |
| Polling once per millisecond | [It lost](commit-path-work.md#the-fixed-tick-lost): a transaction passes about ten of Twinstore's loops. [Shorter periods lost too](commit-stalls.md#the-device-stalls-when-its-host-lacks-cpu). |
| Logging a value once per copy | It would save about 9 of 29 KB, and [needs another source for the feed, salvage and catch-up](commit-path-work.md#not-built). |
| Deciding in one place, without locks and votes | It needs 2 peer messages a transaction instead of 26. That is the design itself, and cannot be taken in part. |

## Verdict

Twinstore keeps its protocol. The sequencer is the better design for a cluster that one site owns and that stays under about 25,000 tx/s, and it would need far fewer cores there.
Twinstore must have fenced owners at both sites and survive the loss of either. Adopting the sequencer would replace the commit, failover and feed protocols and all of their evidence, for a rate that still misses the target.
