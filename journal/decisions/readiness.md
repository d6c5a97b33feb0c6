# What `/readyz` means

Model-written.

During a link cut the losing site answered `/healthz` with 200 and every `Get` with 503, so 100 of 200 commits through HAProxy failed. `/healthz` keeps its meaning, because the bundled clients use it to tell a silent node from a slow one.

| Criterion | Why not |
|---|---|
| A controller quorum answers | Nodes serve without one, and a cut-off site still hears the witness. |
| The share of recent requests that failed | A node that the load balancer avoids gets no requests, and never returns. Overload would remove nodes, and overload the rest. |
| A probe transaction | Anyone may call the path, and one key tests one volume. |
| The node reaches some owner | An isolated site with an old map still reaches its own owners, which have no leases. |
| The node reaches every member of most volumes that have an owner | Chosen. It comes from heartbeats and the map, and holds with an old map as with a new one. |

A peer counts as reached for 1 s after it is suspected. Otherwise the death of one node in a small cluster, where it is a member of most volumes, would make all nodes unready until the failover.
Volumes without an owner are left out, since no node serves them. If most volumes have a dead member and no controller can evict it, every node is unready, so the example then uses all nodes.

Its first version fell back to the nodes that pass `/healthz`, and checked every 500 ms. On busy processors all checks of both kinds timed out together, and HAProxy refused everything.
The fallback now has no check, and a check may take 2 s.
