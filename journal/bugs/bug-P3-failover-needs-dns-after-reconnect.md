Model-written.

# Without DNS, one broken etcd connection ended failover

- **Found** by a model that tested the operator's tools: after a 7 s interruption at the witness during a DNS outage, the loss of a site had no failover.
- **Cause:** etcd resolved its peers' names at every dial, without the controller's cache.
- **Fix:** if the topology names etcd peers by DNS, the controller runs a CONNECT proxy on loopback that dials only those peers, from `HostCache`. etcd finds it through `HTTPS_PROXY`.
- **Rejected:** IP addresses in etcd's membership, which would break the check of the certificate's name and need a membership change whenever an address changes.
- **Tests:** `tests/api/test_name_resolution.py`, `EtcdPeerProxy.DialsOnlyThePeersThatHaveNames`.
- **Cost:** with DNS names, one more thread and loopback hop, and a controller process that hangs also stops its member's outgoing connections.
