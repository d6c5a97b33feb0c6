# OT14: large transfers queue for 100 ms and more on a slow link

Model-written. Found by the author of [the shared congestion window](../decisions/congestion-window.md), in its model, and in single lab runs. No release has that window, but the one before it had the same minimum and initial size.

**Symptom.** With 8 nodes a site, large Gets across a link of 15 or 30 Mb/s raised the median commit from 7 to 110 ms. One run at 15 Mb/s suspended a healthy site.

**Causes.**
- A window never fell below 32 KiB. Eight of them are 140 ms of that link, and no rule could drain them.
- An idle window restarted at 256 KiB, and for 1 s it kept any larger size. Eight such starts are 1.1 s.
- A window halved at most once in a round trip, which a long queue stretches to seconds.
- The target was the limit itself, so every oscillation exceeded it.

**Fix.** [`TransferWindow`](../decisions/transfer-window.md) starts with the node's share of the capacity that acknowledgements have proved, falls to 1 KiB, and drains a long queue at once. The repairs' window is unchanged.

| Commit latency beside the Gets, ms: p50; p99 | Before | After |
|---|---|---|
| 15 Mb/s, 8 readers of 1 MB | 111; 121 | 38; 56 |
| 30 Mb/s, 12 readers of 500 KB with pauses | 107; 113 | 27; 49 |

These are single runs of 20 s on a lab with 8 nodes a site, where the idle commit has 7; 18. The Gets moved 90 and 98% as much. The suspension did not repeat in either program.

**Cost.** The decision lists them.

**Tests.** `TransferWindowTest.*` and `SlowLinkOfManyNodesTest.*`. Both fail with a minimum window of 32 KiB.
