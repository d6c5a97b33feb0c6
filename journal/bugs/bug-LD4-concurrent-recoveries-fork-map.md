Model-written.

# Two forced recoveries at once created two quorums

- **Found** by a model-written tester (`control/concurrent_recovery_forks_map`): two leaders of one generation, and after a link cut both sites committed on one record version.
- **Cause:** the generation was the wall clock's second, and a controller is fenced only by a higher one. Different numbers would not have sufficed. Each recovery skipped the wait for every node that reported the old revision,
  and that node could apply the other recovery's map a moment later. Recoveries in different seconds were also only 10^6 revisions apart, and the volumes take 2^24 for a change of generation.
- **Fix:** see [the decision](../decisions/generation-order.md). A generation is a round and the controller's id. Nodes promise to follow it, and a recovery waits for the inventories of all nodes that have not.
  A quorum that the nodes have left stops deciding, and accepts `controller recover`.
- **Other uses of the wall clock** in `src/controller/etcd`: the floor of [LD9](bug-LD9-abandoned-recovery-outranks-later.md), and the time that the event `CONTROLLERS_RECOVERED` displays.
- **Also fixed:** a node counted as absent after 1 s whatever the heartbeat, so `controller recover` could say "no node reports".
- **Tests:** `ConcurrentRecoveryTest` runs 120 schedules on the model of etcd, which now has forced clusters. `GenerationFollowerTest`, `ForcedRecoveryTest.HigherGenerationKeepsTheWritesOfAConcurrentOne`,
  and `tests/regression/concurrent_recovery_forks_map.py`.
- **Cost:** a recovery waits up to 5 s for promises. Nodes of 0.3.0 give none, so during an upgrade the volumes wait for every disk, even one of an evicted group.
