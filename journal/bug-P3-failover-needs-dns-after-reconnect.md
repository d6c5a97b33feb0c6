# Failover needs dns after reconnect

Model-written. Found by a model that tested the operator's tools. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/deployment/failover-needs-dns-after-reconnect.py`. No fix has been merged.

**F25** (its condition covers only a controller's restart), **B8**. `deployment.md` says that etcd resolves its peers "whenever it connects", but names only restarts as the consequence.

Steps: the peer and etcd addresses are DNS names. The name servers go silent. The witness's etcd packets are dropped for 7 s. 15 s later North is killed. No controller restarts.

Got: no commit in 49 s. Before North's loss, status was correctly degraded and not failover ready.
Expected: the witness reconnects, and a commit succeeds within 30 s.

Repeated: 1 of 1, so not yet repeated. Control (the name servers answer) passes in 0.5 s, 1 of 1.

Cause, by reading: `get_etcd_peer_url` (`etcd_command.cc`) gives etcd the names, which it resolves at each dial without `HostCache`. A connection that ends during a DNS outage does not return.
