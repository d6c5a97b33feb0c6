# Long tasks on a node's event loop

Model-written. It continues [scheduling.md](scheduling.md) and [idle-cost.md](idle-cost.md).

## Problem

A commit passes about ten event loops, and waits for whatever each is running. On 48 machines with 340 to 620 copies a node, timers took 32% of a loop.
A lab with 576 copies a node, 40 tx/s and 40 lookups a second for each node, and reports, showed which tasks are long. From `perf` at 10 kHz, in 10 s of loop time:

| Task | Runs of 0.5 ms or more | Of 2 ms or more | Longest, ms | During a rebuild |
|---|---|---|---|---|
| `Node::tick` | 375 | 43 | 6.7 | 468; 22; 3.3 |
| `Node::send_report` | 59 | 0 | 1.0 | 156; 0; 1.9 |
| Offers of snapshots | 26 | 0 | 1.6 | 18; 0; 0.9 |
| A new map | | | | 22; 0; 1.1, and 2.6 ms at the failover |

## Decision

- A tick runs in slices of 100 us, and the loop polls its sockets between them. A slice lasts at least a quarter of the pause before it, so ticks keep a fifth of a saturated loop.
- A report visits only the copies that had an event, or had something in the previous report.
- `VolumeSelection` follows the map's updates. It replaces the walks over all volumes in the service monitor, the scrubber, the space guard, the renewal of snapshot leases and the timestamp floor.
  Whether a volume is stopped is tested for the volumes of each request, instead of for all at each revision. A heartbeat touches only its sender's disks in the space guard.

No copy is ticked less often than before.

## Measurements

Two labs of four nodes with 576 copies each ran at the same time on six CPUs of a machine with a load average near 200. A preloaded `epoll_wait` recorded the loop's CPU time between two polls,
which includes batches of requests. Such intervals a second, in four runs of a1b5367d and of this change:

| | Over 0.5 ms before | After | Over 1 ms before | After |
|---|---|---|---|---|
| Healthy, 160 tx/s | 20, 20, 15, 11 | 11, 8, 2, 10 | 4.8, 2.8, 1.4, 2.5 | 0.5, 0.4, 0.1, 0.6 |
| The first 3 s without a site | 88, 122, 92, 86 | 56, 39, 61, 49 | 16, 35, 14, 14 | 8, 6, 11, 9 |
| Its rebuild | 129, 97, 118, 117 | 100, 87, 60, 83 | 23, 13, 22, 18 | 20, 16, 4, 13 |

Against e47858ed in six such runs, the healthy figures over 0.5 ms differed by less: 6 to 10 before, and 3 to 11 after.
The loop's total CPU time did not change measurably, and counter latency was dominated by the machine's other load, so no gain in latency was shown.
The longest gap after a site was killed was 42 to 216 ms, against 53 to 222 ms at e47858ed, in five runs each.
The walks over the map cost little with 1,152 volumes, so their removal was not measured by itself.

## What was tried and dropped

| Option | Result |
|---|---|
| Sweep a tenth of the copies at each tick | Checkpoints no longer shared a write: 1.5% of the loop instead of 1.0%. |
| Tick an owner only while it has attempts, reads or unproposed commands, instead of for 1 s after each message | Timers took 6,478 samples instead of 10,285 in one pair of runs, about 6% of the loop. It moves checkpoints and idle commits to the sweep, and three simulated tests then failed. |

Those tests are near their limits whatever the schedule. With the present one, `FloodOfLookupsFailsNoTransaction` exceeded its 1,200 ms in 4 of 12 seeds (379 to 2,554 ms), and `EquallySlowSitesAreNotSuspended` failed in 1.
With the other, they failed in 6 and 1. That shows no harm, but choosing a variant that passes their one seed would have shown nothing either.

## What remains

- A sweep still visits every copy five times a second, and an owner gets every tick for 1 s after a message. Deadlines for checkpoints and idle commits would remove both.
- `SnapshotSet::release_expired()` and `SnapshotSender::send_due_offers()` walk a copy's snapshots whenever any lease changes.
- A map update is applied in one task, and one with a disk's row tests every volume in each `VolumeSelection`. The readiness check walks the map up to ten times a second while it is asked.
