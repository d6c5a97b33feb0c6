# The webhook stays at `ok` after every node's certificate has expired

Model-written. Found by a model that tested monitoring. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/monitoring/expired_certificates_reported_healthy.py`. No fix has been merged.

**Promises:** M17 (`CLUSTER_UNREACHABLE`), M6. `init` gives all certificates one expiry day, and the webhook is offered as "alerts without Prometheus".

**Steps:** start `twinstore alert`. Reload the nodes with 12 s certificates from the lab's CA. Wait 30 s beyond their expiry.

**Got:** a new client fails with "certificate has expired". The only post is the first `ok`: no warning before, and none after.
**Expected:** a health code.

**Repeats:** 2 of 2. Control (one year): the put succeeds.

**Cause:** expiry is only a metric (`metrics.cc:85`); `health_findings.cc` has no code for it. `alert` keeps its connections from before the expiry (`alert_command.cc:68`), as do the peers.

**Same mistake:** with every controller's certificate expired, status stays `HEALTH_OK` and failover-ready (5 of 5), and no metric exists. Failover still worked over the old connections, but in 3 runs a node then answered `NO_CONTROLLER`.
