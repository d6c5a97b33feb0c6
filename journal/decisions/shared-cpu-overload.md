# Overload on a shared CPU

Model-written. **The gate of 90% goodput is still missed** (U9). [Counter stages](counter-stages.md) has the rules that these changes adjust.

## Problem

`twinstore-lab drill surge --scenario cpu` puts four nodes on one core. It gave 52 to 72% of the capacity, and the simulator 93% or more. Handshakes were the only suspect.

## Profile

`perf record` on the nodes' core, and a log of the windows. Other work loaded the machine, and the measured capacity ranged from 670 to 1,420 tx/s.

| Cause | Evidence |
|---|---|
| Handshakes, **only while the pools grow** | Their workers took 5 to 23% of the core in most of the first surge, and about 1% in most of the second, whose goodput was no better. With a pace of 10 to 20 a second, goodput was 59 to 97% in two runs. |
| Small batches | The capacity is that of 256 transactions in progress. Without admission control, 64 gave 66% of it (827 against 1,246 tx/s, six samples each). The windows hold about 50 to 120 together. |
| No batching | A loop that shares its core is at most 25% busy, so it never began to batch, and kept the partner commit. |
| Commits refused after their reads | 12 to 28% of the commits. The loop's delay moved around the 5 ms below which reads are always admitted. |
| Refusals | 1,000 to 1,400 a second. Each of 190 offices keeps one attempt in flight for each node. |

The simulator charges for each message, and has no shared core.

## Changes

| Change | Rule |
|---|---|
| Batching | The loop's wait in the run queue counts beside its CPU time. Failure detection and the proofs of overload still use CPU time alone, so that a starved machine refuses no more than before. |
| Reads | They are refused for waiting commits whenever the loop batches. |
| Handshakes | They are paced from saturation on, and by the time in which the loop could have had a CPU: 20 to 100 a second. |

## Result

24 runs of the drill, eight at a time with mixed variants, on an otherwise idle machine with 32 cores, without LTO. Each cell has the mean and the range, as a share of the run's own capacity.

| Variant | Runs | Capacity, tx/s | 2x: first 2 s | 2x: later | 5x: first 2 s | 5x: later | 5x: tx/s | 5x: busy replies |
|---|---|---|---|---|---|---|---|---|
| Before | 6 | 924 | 71% (38 to 114) | 85% (61 to 127) | 56% (23 to 114) | 65% (43 to 101) | 557 (442 to 725) | 15,300 |
| **All three** | 6 | 844 | 71% (49 to 105) | 104% (66 to 134) | 102% (65 to 143) | 80% (51 to 108) | 676 (561 to 821) | 10,900 |
| Without batching | 4 | 977 | 64% (32 to 97) | 81% (70 to 105) | 68% (38 to 131) | 69% (58 to 90) | 647 (586 to 745) | 13,800 |
| Without the rule for reads | 4 | 924 | 75% (68 to 81) | 96% (76 to 117) | 86% (44 to 132) | 72% (58 to 96) | 669 (613 to 721) | 12,600 |
| Without the handshakes' pace | 4 | 932 | 63% (46 to 75) | 97% (66 to 135) | 85% (31 to 127) | 72% (50 to 93) | 667 (496 to 763) | 13,000 |

- **The shares overstate the gain.** The capacity was about 700 tx/s in the first eight runs and 1,000 in the others, and the second row has half of its runs among those eight. In tx/s the gain is 21% at 5x, and 8% at 2x (779 against 724).
- The ranges overlap, and **no change's own gain exceeds the noise.** Only the count of busy replies is clearly lower. Batching may lower the capacity by some percent.
- Two of the six runs with all changes reached 90% at 2x and at 5x, in both periods. None did before.
- At most 0.03% of a surge's transactions went unanswered in any run, and every history was valid.

## Retry storms

`drill retry-storm --scenario cpu`, six runs at once on five CPUs each, of which the generator and the link had three. **Every run failed.** The generator may have been the limit.

| Phase | Before | After |
|---|---|---|
| Surge at 3x, of the capacity | 82%; 33%; 65% | 54%; 64%; 57% |
| Clients that reconnect for each attempt, of their capacity | 3%; 2%; 8% | 15%; 8%; 4% |
| Other offices' success during one office's flood | 83%; 64%; 67% | 79%; 96%; 65% |

One later run with six CPUs for the generator gave 90%, 43% and 96%. The generator still dropped 17% of the storm's arrivals for being behind, so the storm's figure is not the product's alone.

## Tried without a clear gain

These alternated in samples of 2 s inside one cluster. Samples of one variant differed by a factor of 2 or more, so only large effects would have shown.

| Option | Result |
|---|---|
| A delay of 125 to 275 ms in an overload, instead of 75 | From 21 points less to 13 more. It costs latency, and was not kept. |
| A retry delay of 1 s; a queue of two windows for reads; a batching interval of 10 ms | No gain |
| The run queue's wait in every rule about a busy loop | No gain over batching alone |
| A pace of handshakes by their measured latency, also under congestion | No gain in the first 2 s |

## Open

The later surge also meets a larger database than the measurement of the capacity does; that part was not separated.
A window that grows for as long as its rate grows would recover the larger batches, at the price of latency.
