# C62: `alert` reported a healthy cluster as unreachable behind a firewall

Model-written. Found by a model that tested the clients' connections. A regression of C50's fix.

**Symptom.** A firewall admitted only the 2 listed nodes of 20, and `twinstore alert` posted `CLUSTER_UNREACHABLE` within 30 s. So did 24 powered-off nodes in `client.json`.

**Cause.** The C++ client selected among untried nodes at random, and four silent attempts filled `kMaxAttemptsInFlight` until the timeout. Since C50's fix, `alert` starts a client with every node of the routes every 5 s.

**Fix.** Once two attempts of a call are silent, the client probes all nodes, and selects only one that has replied during the call. This covers blocked, removed and failed nodes, listed or learned.

**Tests.** `NewClientFindsTheOnlyReachableNode` and `FailoverSkipsRemovedNodesThatOnceReplied`.

**Cost.** Such a call sends a probe to every node, and its third attempt waits for a reply, at least 40 ms. A new client behind such a firewall still loses about 0.5 s.
