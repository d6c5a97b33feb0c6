# One 8 MiB put evicts a site on a link with deep buffers (B2, F5)

Model-written. Found by a model that tested overload. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/overload/large-put-evicts-site.py`. No fix has been merged.

**Steps.** Link: 100 Mb/s, 1,000 ms buffer. Run 100 tx/s, and send one 8 MiB batch put.

**Got.** South is evicted as "cut off". The put gets `unknown`, and 101 counter commits are acknowledged in one site although both work. **Expected.** No eviction.

**Repeated** 3 of 3. The control (100 ms buffer) passes.

**Cause.** Live entries have no pacing or window (`src/replication/mirror.cc:128`); only repairs do. 8 MiB put 670 ms into the link's queue, ahead of the heartbeats. A peer is reachable only for 400 ms from an echoed heartbeat's send time (`src/replication/lease_table.cc:91`), even while its data and heartbeats keep arriving. The controller confirms a cut 75 ms later (`src/controller/reachability_graph.cc`, `get_confirmation_age`). The overload detector counts only pairs within a site (`overload_detector.cc:24`).

**Same mistake.** A round trip of 310 ms evicts nodes, and 330 ms the site. At 2 Mb/s the site flaps every few seconds, since it rejoins as soon as the idle link carries heartbeats. Locks and large read replies are unpaced too (by reading).
