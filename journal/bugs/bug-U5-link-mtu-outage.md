Model-written.

# A link that dropped only large packets stopped all commits

- **Found** by a model that tested failover: heartbeats passed, mirroring did not, and nothing failed over.
- **Cause:** reachability came only from small heartbeats on their own connection.
- **Fix:** after a failure of a data lane, the transport sends 10 KB probes on it until one returns. After 2 s without a reply it probes every peer, so that one revision covers all cuts. After 5 s the peer's heartbeats stop counting. Only time in which the control lane works is counted, so an ordinary cut heals as before.
- **Tests:** `PeerTransportTest.DataLaneIsStalledWhileOnlySmallMessagesPass`, `LeaseTableTest.PeerIsUnreachableWhileItsDataLaneIsStalled`.
- **Cost:** two new peer messages, and 20 KB after each broken data connection. Constant probes were rejected: they grow with the square of the node count.
