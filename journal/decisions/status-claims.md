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

## What an isolated node reports

This describes release 0.3.0. It stood in `docs/monitoring.md`, which keeps only what an operator acts on.

A node that reaches neither a controller quorum nor every other node may be isolated. It exports health and service as unknown, and no other
cluster metric. If it reaches most of a site, it exports what it sees as `partial_view_finding`. The alert rules use those findings only while no
node has a quorum, so the loss of a site together with the quorum alerts, and an isolated site does not.

`twinstore events` lists the latest 1,000 decisions, and the latest 1,000 each of administrative actions and [exports and imports](../../docs/cli.md) (`--audit`), with the
token that requested each. They are stored in the map, so they survive the loss of a controller, and a node lists them when no controller answers.
An outage of a controller, of the link or of the counters' service that lasts about 3 s is an event too, and so is its end, 10 s later. So is a period
in which no node reports (`COUNTERS_NOT_SERVED`), and the loss of a site before the other has caught up with it (`WINNER_DOWN`).

| Field | Meaning |
|---|---|
| `counters` | Whether counters are served: `SERVED`, `PARTIAL`, `STOPPED` or `UNKNOWN`. It comes from the nodes, so it needs no controller. A volume is stopped once its owner has not served it for a second. |
| `commitLogs`, `commitLogSummary` | As `volumes` and `summary`, which omit them. A commit log needs `copies_per_site` copies in each site, and takes two where it can. |
| `volumes[].survivableFailureCount` | At most that of the weakest commit log that the volume has not excluded, which may hold the volume's latest writes. |
| `disks[].replicaCount` | Copies of volumes and of commit logs that are in use, or that a stopped one may need. At 0 the disk is idle. |
| `findings[].action` | The next step. |
| `isFailoverReady` | Either site could fail now, and the other would take over by itself. If not, `sites[].takeoverObstacles` names the missing copies, disks or votes, a cut between a site and the witnesses, or a [map conflict](../../docs/runbooks.md). |
| `summary.awayOwnerCount` | 0 once failback is complete. |
| `isMapUnconfirmed` | No quorum answered, or no controller is active. A status that reports stopped volumes asks the quorum again first. Owners and members are the last known ones, copies are unknown, and `counters` covers only the nodes that report. The node may be isolated, so `twinstore` then asks every node for a further 1.5 s, and uses a confirmed answer, or else the one that covers the most nodes. |
| `controllers[].isVoter` | The controller counts toward the quorum, whether or not it runs. |
| `nodes[].version`, `controllers[].version` | Each process's release. `maxFeatureLevel` is the highest level that it supports, and `featureLevel` the cluster's. |
| `keyspaces[].sizeBytes`, `volumes[].sizeBytes` | One copy on disk, compressed and with its outcomes. Disks measure it once a minute, and it omits the writes that are only in their logs and buffers. |
