# F29: a partial cut on starved nodes stops volumes for over 30 s

Open. Model-written, from the reproduction script of [the partial cut](../measurements/release-checks-0.3.0.md).

With one copy per site, the two nodes that hold a volume lose their route to the other site. The longest gap is 4.9 to 5.1 s in four runs with enough CPU.
Two runs shared their CPUs with other labs, and had gaps of 53.6 s (5786da36) and 31.4 s (b1ecf4fe). In the second, counters were being refused before the cut, and status showed an evicted node from its first sample, 14 s in.

The cause was not traced. The controller delays evictions while it suspects an overload, which may add up over the two nodes. Neither run gave a wrong answer to its script, which checks only the gaps.
