# F29: a partial cut on starved processes stops volumes for over 30 s

Open. Model-written, from the reproduction script of [the partial cut](../measurements/release-checks-0.3.0.md).

**Symptom.** With one copy per site, the two nodes that hold a volume lose their route to the other site. The longest gap is about 5 s with enough CPU. Two runs that shared their CPUs with other labs had 54 and 31 s.

**Real processes.** All 13 processes ran on one CPU, beside busy loops. One run each:

| Busy loops | The script's generator | Longest gap, s | Remarks |
|---|---|---|---|
| 6; 14 | On the same CPU | 89; 97 | 10 to 15 commits a second, nearly without errors. The gaps were the generator's own. |
| 12 | On its own CPU | 18 | |
| 40 | On its own CPU | 77 | Over half of the requests failed before the cut, and the controllers had no quorum. |

So the first two gaps may have been the generator's too.

**Simulator.** Every node and controller is paused at random. The figures are the failed transactions, in steps of 5 s after the cut.

| Paused; longest pause | Without the cut | With it |
|---|---|---|
| 60%; 300 ms | None | 66%, 2%, then none |
| 70%; 600 ms | About 12% | 97, 96, 79 and 47%, then about 30% |
| 75%; 600 ms | About 25% | Over 95% for 60, 20 and 10 s, in three seeds |

**Causes.** In the two traced runs, the controllers lost their quorum for up to 12 s at a time, and no eviction can be decided meanwhile. The first guess, the delay of evictions in an overload, adds at most 3 s.
With pauses of up to 1 s, the controller also alternated between evicting the two cut nodes and evicting a site, about every 10 s.

**Not fixed.** It needs pauses above the suspicion timeout on the controllers too, at which the cluster fails transactions without any cut. No change of the election or of `resolve_cuts()` was tried.

**Test.** `StarvedNodeTest.PartialCutIsExpectedToOutlast30SecondsIfTheControllersLackCpuTimeToo`.
