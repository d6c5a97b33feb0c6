# Status says only what it has evidence for

Model-written. Covers W10 (five false statements of the dashboard), E14, P31 and P46.

## The problem

Each of these had been patched before, and each patch guessed from something near the fact instead of the fact.

| Statement | It was inferred from | It now comes from |
|---|---|---|
| When a site was lost | The time of the decision, unless a quorum had returned within 10 s of it | When most of the site's disks were last recorded as up, stored in the map |
| When a blackout began | Nothing | The same record |
| A site was lost without a quorum | Nothing | The other site's nodes, which remember when they reached none of its nodes |
| "Failover: ready" | Copies and votes, above lines that also cover the load | The worst of the lines below it |
| "p99 when healthy" | The latest 10 s without a finding | The fastest 10 s of a day at that load, and named so |
| "No quorum answers", "This node does not answer" | Any failed call | The reply's own flag or error |
| "The copies are starting" | Any syncing member | Members that copy, apart from those that only take new writes |
| The cluster is failing counters (E14) | Short timeouts counted unless a longer one had succeeded | Only timeouts of 400 ms or more |
| The cluster is stopped (P46) | A quorum that had answered up to 2.5 s earlier | A quorum that answers after the outage was seen |
| The cluster's metrics (P31) | Any part as large as a site | A quorum, or all nodes |

## Options

**Dating an outage.** A revision each minute would date an idle cluster's blackout, but makes revisions move on a cluster in which nothing
happens. The disks' checkpoints are already written every 5 s under load, so their rows carry the time: no further revision, 10 bytes a row.
On an idle cluster the bound is older, and still true. The site's time is the median of its disks'. The maximum would be wrong, because in a
staggered start one early node would move the whole site's time to the return.

**The latency baseline.** A median over an hour of periods follows a slowdown after 30 minutes, and after 35 s on a new cluster. A plain minimum
is set by one lookup at night. The minimum within each power of two of the request count has neither fault, and needs no definition of "healthy".
The slowdown is named on the page and is no health code: a code would make health depend on how busy a shared machine is.

**E14.** The earlier attempt (a probe commit) reported health while every 200 ms commit failed. A stated minimum has the same gap, but
the status now says so: the notice names the offices, and the counters' message counts the failures. The per-commit counter that
the old rule needed is deleted.

**P46.** Confirming every status with etcd is one rule less, but makes each poll wait behind map commits, and a slow witness disk would then
turn healthy statuses into unconfirmed ones. Only a status with unavailable volumes waits. Holding the built reply during the load was
rejected, since sending 1,024 held replies at once would bypass the slices that keep polling from delaying a failover (U1). The call is queued again instead.

**P31.** Omitting everything without a quorum would delay the alert for a site that is lost with the witness by a minute. The findings
keep their own metric name, which a plain `max` never reads and the rules read only while no node has a quorum.

## A wrong guess

The first browser test of a staggered start began with the witness and South's controllers. They form no quorum: after a blackout restarted
controllers wait for all five, or for an operator. The false statement needs all controllers first and the nodes later.

## Tests

Each new browser test fails on 160e5a6, and `OutageConfirmationTest` fails without the second load.

`ServiceStatusTest`, `OutageConfirmationTest`, `LatencyBaselineTest`, `Metrics`, and six cases of `web/test/dashboard.test.js`.
