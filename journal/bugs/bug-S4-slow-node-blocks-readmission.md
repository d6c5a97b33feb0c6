# S4: one slow node kept the other site evicted

Model-written. A model that tested the fix of E5 found it: `copies/slow_node_blocks_readmission`.

**Symptom.** With one North node delayed by 260 ms, South stayed evicted for 30 s after a 3 s link cut.

**Cause.** Since [the fix for a flapping map](bug-slow-link-flaps-map.md), any unstable path blocked a node's return, whichever end was slow.

**Fix.** Unstable paths block an evicted node only if most of its paths to a site are unstable or cut. Timeouts on fewer paths must last 1 s to evict anything, or evict the other end.

**Rejected by reasoning.** Treating the paths as persistent cuts would evict a node that works, and would still block a single restarted node.

**Test.** `LinkLatencyTest.SlowNodeInServiceDoesNotBlockTheOtherSite`.

**Limit.** If a node's only reporting peer in a site is slow, it can still wait for 30 s.
