Model-written.

# One slow node stopped the reads of all its volumes

- **Found** by a model that tested failover: with `suspicion_timeout_ms = 1000`, a node delayed by 450 ms made most keys unreadable.
- **Cause:** its leases arrived expired, and its echoes still made it reachable.
- **Fix:** echoes whose leases have less than half a heartbeat interval left stop counting after 3 s in a row, so the node is evicted like a silent one. The leases themselves are unchanged.
- **Tests:** `LeaseTableTest.PeerWhoseLeasesKeepArrivingExpiredIsUnreachable`.
- **Cost:** a link whose round trip stays near the lease duration counts as cut. Just below that, reads still wait for moments at which all leases are valid.
