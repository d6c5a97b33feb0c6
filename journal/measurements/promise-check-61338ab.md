# Promise check of 61338ab

Model-written, with a recording client and checker that share no code with `lab/check` or `audit/`. The labs ran a development build of 61338ab,
which has one sync per commit, site suspension, run-time settings, reads with one failure domain left, moved scan snapshots and the new
transaction names. The simulator test ran on c250286.

**The labs showed no violation. Reading the code found one wrong answer, which a simulator test confirmed.**

## Finding: one version with two values

1. Three of a commit log's four members sync an add. It is not acknowledged.
2. A later add to the same key commits through another log.
3. All disks but the fourth member fail. Before the map has the log's `first_absent_version`, a `Get` returns the value 5.
4. The last disk fails, and the others return. Recovery commits the first add, so the record has the value 10 under the same version.
5. A commit that is conditional on that version succeeds, and overwrites the first add.

`HostedCommitLog::answer_pending_writes` withheld only whole-volume answers while the log might lack a recoverable record. That suffices for puts and deletes,
which change the version, and not for adds (C8). The window lasts one map revision, or as long as the controllers have no quorum; the test holds the report back.
160e5a6 has the same condition. It is [fixed](../bugs/bug-L17-recovered-add-keeps-version.md); this check did not test the fix.

## Method

Each run has its own lab: 6 nodes, 12 modelled disks and two copies per site. Sixteen writers, half at each site, send gets, conditional commits, transfers across
keyspaces, adds, deletes, resends, changed resends, higher attempts, aborts and lookups. They use plain ids, outcome keys, shared ids and a prefix token.
Scans at all priorities, three feeds and status polls run beside them.

Every request also puts a marker that names it. The final markers give the committed requests and their versions. The checker replays those, and compares each reply with the result.

| Scenario | Runs | Faults before one site is destroyed |
|---|---|---|
| Overlapping faults | 2 | Drawn from slow and throttled disks, a slow link, suspension, leases of 250 to 4,000 ms, power loss, pauses, cuts, failed and hung disks, and restarts |
| Lease | 2 | The lease falls from 4,000 to 250 ms during a takeover. |
| Last domain | 1 | Five of six nodes lose power or pause. |
| Rolling restart | 1 | All six nodes restart in turn during scans. |
| Sick site | 7 | One site is slow, suspended, on trial or just returned. The **other** site is destroyed. |

Three sick-site runs needed `volume accept-loss`. Only durability, reads of acknowledged markers, status and timing were checked in those.

## Results

The 13 runs kept 22,376 transactions.

| Promise | Checks | Violations |
|---|---|---|
| A commit acknowledged as `TWO_SITES`, also by a resend or lookup, survives the destruction of a site. | 14,696 replies | 0 |
| One acknowledged as `TWO_DISK_GROUPS` survives, unless an operator accepts the loss. | 13,682 replies | 0; `accept-loss` lost 126 commits |
| Each record is linearizable. | 107,793 operations | 0 |
| A scan is one snapshot of whole transactions. | 1,414 scans | 0 |
| A name commits once, and later requests get that outcome. | 6,439 replies, and 1,447 `already_exists` | 0 |
| An aborted name or a failed attempt never commits. | 196 and 908 replies | 0 |
| A feed has each change once, in order and by its `completeVersion`. | 52,520 changes | 0 |
| Status counts no copy on a disk that has been down for 3 s. | 32,148 rows | 0 |
| Counters resume within 30 s, unless volumes wait for an operator. | Each client site and keyspace | 0; the longest gap was 12.5 s, on overloaded CPUs |
| A running node answers by the deadline, with 1 s of slack. | All record calls; 283 busy refusals of batch work and reports | 0 |

The checker detected each of ten corruptions of a correct record, in two runs. They include a lost commit, a repeated add, a stale read, a missing change and an overstated durability.

## Not checked

- Overload and scale. The load was under 100 transactions per second, so only one suspension was automatic.
- One copy per site, clock faults, corruption, rollbacks, restores, partitioned scans and large values.
- Service gaps per volume, and the age of report scans.
