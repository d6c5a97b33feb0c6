# The age of a scan's pages

Model-written.

## Problem

Reports may lag by up to 5 minutes. A report that read one page every 20 s returned a value that had been overwritten over 300 s earlier, with a `stalenessMs` of 83 (C61).
All pages show one snapshot, so a scan that lasts over 5 minutes cannot meet the bound. It can only say so, and let the caller decide.

## The rule

Every reply states the snapshot's present age. At report priority, a page over 5 minutes old fails with `failed_precondition` unless the caller has set `allowStalePages`.
The token keeps the consent, so a program that hands partition tokens to workers gives it once. The refusal leaves the snapshot open, so the same request succeeds with the field.

`stalenessMs` changes its meaning; it used to repeat the first page's value. A second field was rejected: the existing one would have gone on stating 83 ms for a page that is minutes old.

## Measuring an age across nodes

Any node serves any page, and wall clocks may jump.

| Option | Obstacle |
|---|---|
| Subtract hybrid timestamps | After the wall clocks step back, timestamps advance at a tenth of real time, so the age is understated tenfold. |
| The opener's monotonic clock, mapped through its heartbeats (an earlier attempt) | A rolling restart ends the opener's process. |
| Each copy measures from its own pin | A paused or lagging copy applies the pin late, and understates. |
| **A cluster-wide elapsed time** | Chosen: 35 lines and one heartbeat field. Each node raises its clock to every heartbeat's. It follows the fastest monotonic clock, and survives any restart that leaves one node running. |

A new process starts at 0, so a first page that it serves before any heartbeat would later appear as old as the cluster. It therefore waits for one, for at most 1 s.
Groups of nodes that started apart and then meet overstate the ages of one group's open scans. Nothing understates an age by more than the delay of a heartbeat.

## Tests

`ScanStalenessTest` reads each page from another node. `WallClockTest.NodeWithAnotherClockStatesThePresentAge` steps most wall clocks between two pages.
