Model-written.

# A partial cut evicted every copy of a volume

- **Found** by a model that tested failover: the volume stopped while the cut lasted, although each site was intact.
- **Cause:** the vertex cover minimized the number of evicted nodes, and knew nothing of copies.
- **Fix:** if the cover takes a last current copy that the eviction of the losing site's nodes would keep, it is a link cut. Between nodes with equally many cuts, the holder of a last copy stays.
- **Tests:** `ControllerTest.PartialLinkCutKeepsACopyOfEveryVolume` and `CutWithinASiteEvictsTheNodeWithoutALastCopy`.
- **Cost:** commits reach one site until the volume has another copy. A node that is cut from several nodes of its own site is still evicted with a last copy, because keeping it would evict more.
- **Expected failure:** `ControllerTest.CutFromTwoNodesOfItsSiteIsExpectedToEvictTheNodeWithALastCopy`.
