# F27: a node that is starved of CPU refuses counters, and is not bypassed

Model-written. Found in [one run on separate machines](../measurements/where-the-time-goes.md#5786da36).

**Symptom.** The hypervisor withheld 56% of one machine, and 27 transactions and 292 lookups failed as overloaded. In later runs, machines with over 50% withheld set the cluster's p99 and were rarely bypassed.

**Cause.** The only evidence of a slow node was the median round trip of its heartbeats. Heartbeats pass the loop's queue, and a median hides pauses. The first guess, that the bypass merely came too late, was wrong: in the simulator it never came.

One-second samples of 48 machines show which signal separates them, as medians in ms:

| Withheld | 0 to 10% | 20 to 30% | 40 to 50% | 50 to 60% | Over 60% |
|---|---|---|---|---|---|
| The loop's delay | 0.3 | 1.0 | 3.3 | 7.1 | 20.5 |
| A round trip in the site | 2.6 | 4.1 | 7.6 | 11.3 | 20.4 |

**Fix.** A node reports the mean wait for its loop, unless the loop is over 90% busy by CPU time: moving a flood or a hot key would only overload the next node. Twice that wait counts like a round trip, under the same limit and period.

Simulator, 12 nodes, one of them paused for 56% of the time; one seed each:

| Loops busy; longest pause | Failed transactions; lookups in 7.5 s, before | After | p99 in the last 1.5 s, ms: before | After | Healthy |
|---|---|---|---|---|---|
| 67%; 10 ms | 306; 1,579 | 0; 0 | Failed | 66 | 46 |
| 67%; 60 ms | 580; 1,545 | 0; 0 | Failed | 51 | 46 |
| 53%; 200 ms | 0; 0 | 0; 0 | 305 | 41 | 39 |
| 33%; 60 ms | 0; 0 | 0; 0 | 96 | 35 | 35 |

**Remains.** The bypass takes 1.5 to 4.5 s, in which p99 reached 1 s. It needs a node four times as slow as its peers, and peers with room, so a site in which many machines lose time keeps them all.

**Tests.** `StarvedNodeTest`. `--pause-percent` pauses every node, so it cannot show this bug.
