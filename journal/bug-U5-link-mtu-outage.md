# Link mtu outage

Model-written. Found by a model that tested failover. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/failover/link_mtu_outage.py`. No fix has been merged.

**B8, M4, M6, M8.** A link that drops only full-size packets stops all commits, and nothing fails over.

Steps: under transactions of six 300-byte records, lower the link's MTU from 1500 to 1400 without ICMP, as a reroute through a tunnel does.

Got: every key stops for 50 to 60 s, until the test ends. With 0 requests succeeding, status is only degraded: link up, 24 volumes healthy, `isFailoverReady`, "partly served". No `COUNTERS_NOT_SERVED`. Restoring the MTU gives `HEALTH_OK` in 4 s.
Expected: one site wins within 30 s, and status is critical meanwhile.

Repeats: 3 of 3. Control: longest gap 0.5 s.

Cause: reachability comes only from small heartbeats on the control lane (`node.cc:231`, `lease_table.cc`). Failures of the data lane's connection are only logged (`peer_transport.cc:253`), and no rule evicts a member that acknowledges nothing. `service_monitor.cc:42` counts a volume with leases as served.

Same mistake, untested: any fault that spares established heartbeat connections, such as one node's wrong MTU, or a firewall that blocks new connections.
