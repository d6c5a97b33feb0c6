# Winner cannot write

Model-written. Found by a model that tested failover. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/failover/winner_cannot_write.py`. No fix has been merged.

**B8, B11.** A site that cannot commit wins a link cut over one that can.

Steps: three nodes in two disk groups a site. North loses one group, and South loses one disk (or, with `--drained`, is drained). Status lists an obstacle for North ("writes need 2 working disk groups") and none for South. Cut the link.

Got: North wins, and no write commits for the 35 s observed.
Expected: South wins, and counters resume.

Repeats: 2 of 2, and 1 of 1 with `--drained`. Control (South untouched): South wins; longest gap 2.3 s.

Cause: `choose_favoured_site` (`reachability_graph.cc:36-45`) counts working disks, not disk groups, and ranks "not drained" above them. F4 documents this order, but it breaks B8.

Same mistake, by reading: line 24 keeps a recorded winner whatever its disk groups are.
