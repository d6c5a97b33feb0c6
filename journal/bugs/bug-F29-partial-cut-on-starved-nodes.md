# F29: a partial cut on starved processes stops volumes for over 30 s

Not a bug of the product, as far as it could be reproduced. Model-written, from the reproduction script of [the partial cut](../measurements/release-checks-0.3.0.md).

**Symptom.** With one copy per site, the two nodes that hold a volume lose their route to the other site. The longest gap is about 5 s with enough CPU. Two runs that shared their CPUs with other labs had 54 and 31 s.

**Real processes.** All 13 processes ran on one CPU, beside busy loops. One run each:

| Busy loops | The script's generator | Longest gap, s | Remarks |
|---|---|---|---|
| 6; 14 | On the same CPU | 89; 97 | 10 to 15 commits a second, nearly without errors. The gaps were the generator's own. |
| 12 | On its own CPU | 18 | |
| 40 | On its own CPU | 77 | Over half of the requests failed before the cut, and the controllers had no quorum. |

So the first two gaps may have been the generator's too.

**Simulator, with its former model of etcd.** Every node and controller is paused at random. The figures are the failed transactions, in steps of 5 s after the cut.

| Paused; longest pause | Without the cut | With it |
|---|---|---|
| 60%; 300 ms | None | 66%, 2%, then none |
| 70%; 600 ms | About 12% | 97, 96, 79 and 47%, then about 30% |
| 75%; 600 ms | About 25% | Over 95% for 60, 20 and 10 s, in three seeds |

**Causes.** In the two traced runs, the controllers lost their quorum for up to 12 s at a time, and no eviction can be decided meanwhile. The first guess, the delay of evictions in an overload, adds at most 3 s.
With pauses of up to 1 s, the controller also alternated between evicting the two cut nodes and evicting a site, about every 10 s.

**The model was wrong.** It found a quorum only if three members ran at the very same moment, which at 75% is so in 7% of its ticks. A real member answers after its pause, and keeps its term unless that exceeds the election timeout.
The model now counts a member that ran within that timeout. In all of 20 seeds, transactions then resume within 15 s, and 40 to 70% fail afterwards, against about 25% without the cut.

**Real processes with the same pauses.** The script's cluster, in which SIGSTOP pauses every node, controller and etcd member, and the generator is not paused. The gap is the longest time without a commit and a read of one of 60 keys, in the 60 s after the cut.

| Paused; longest pause | Gap without the cut, s | With it |
|---|---|---|
| 75%; 600 ms, two runs | 3.6; 3.5 | 11.3; 9.3 |
| 75%; 1 s | 8.3 | 19.1 |
| 90%; 600 ms | 7.1 | 20.7 |

The product is unchanged. The first two runs were not traced, so that their gaps were the generator's remains an inference. Pauses that keep etcd from electing a leader still stop every failover.

**Test.** `StarvedNodeTest.PartialCutIsResolvedIfTheControllersLackCpuTimeToo` replaces the expected failure, with the same faults and seeds. Most of them fail on the former model.
