# Partial cut evicts all copies

Model-written. Found by a model that tested failover. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/failover/partial_cut_evicts_all_copies.py`. No fix has been merged.

**B8.** A partial cut of the link evicts every copy of a volume, although each site is intact.

Steps: `copies_per_site = 1`; the two nodes that hold volume 1 lose their route to the other site. With `--two-copies`: five nodes a site, and its four nodes.

Got: those nodes are evicted, and the volume is stopped while the cut lasts. Its keys are unreadable for the 40 s observed. Some unconditional adds to them still commit.
Expected: a choice that keeps a current copy, such as one site winning.

Repeats: unreadable keys 2 of 2; status showed `COUNTERS_NOT_SERVED` in 6 of 6. Control (all node pairs across the link are cut): no gap over 11 s.

Cause: `remove_worst_nodes` and `select_connected` (`reachability.cc:30-72`) minimize the number of evicted nodes, and know nothing of copies. `kCutOff` applies only when a whole site is out (line 143).

Same mistake, by reading: a cut within a site can evict the node with a last copy instead of its peer.
