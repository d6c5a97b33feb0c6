# One office's flood, and the shared resources

Model-written.

## Problem

Priorities protect counters from batch work and reports, but nothing protected them from another office's counter calls.
`OfficeFloodTest` has one office send each of 14 kinds of call, at each priority, beside 20 other offices, in a healthy cluster and through a site's loss.
In its first version nearly all batch and report cells passed. All 13 counter cells that finished failed: each stopped or starved other batch work, and seven failed other offices' transactions too.

## Options

| Option | Verdict |
|---|---|
| Discount the flood's refusals in the heartbeats | Not built. Batch work resumes, but the flood still fills the windows, the scan slots, the memory and the link ahead of other offices. |
| Separate counter windows for a flooding office | Not built. It needs the same again in each of those resources. |
| **Run the office's surplus as batch work** | Chosen. Every resource already orders that behind counters. |

[docs/admission.md](../../docs/admission.md#counters) has the rule. Each of its conditions has a reason:

| Condition | Reason |
|---|---|
| More than all other offices together | In a failover every office has a backlog. No other office counts with more than a flood's minimum, so floods do not excuse each other. |
| A named office, and eight others in the last minute or a refusal | One token may be the whole registry's ([IS11](../bugs/bug-IS11-flood-verdict-demotes-counters.md)), and a lone office's backlog may be a failover's. |
| A verdict lasts at most 20 s | A surplus queues and is refused because it is one. A busy office that a failover had made look like a flood stayed limited for the whole repair. |
| A lone office shares the windows of batch work, and never floods during a repair | It may be a gateway that names itself as one office. |
| Small lookups are exempt | One agency may send nine tenths of all requests, and `LookupLimiter` ranks them. |
| A read weighs at least the mean of the office's reads | Its cost shows only in its reply. |
| Eight requests suffice while counters wait | 17 aggregates a node filled the CPUs, and stayed below the minimum of 40. Other batch work ran at 0.5 of 10 commits a second, and at 9.2 with this rule. |

## What failed

| Attempt | Result |
|---|---|
| The four requests that the office keeps count as counters | They wait behind its own surplus, and their latency throttled all batch work. |
| The surplus shares the windows and memory of batch work | Windows of one class shrink together, so batch work on an idle node ran at 4% of its rate. The surplus also took the memory of other offices' batch commits. It now uses those of reports. |
| Offices take turns by request | On real processes, 43 of 79 small batch commits were refused beside commits of 10 MB. Turns now go by cost. |

## On real processes

`tests/known_issues/office_flood.py` on four nodes, a link of 800 Mb/s and seven shared CPUs, with the machine's load average near 80. One run each; no counter call of another office failed in any.

| Flood | Other batch commits that failed: before | After | Median of other counter commits, ms: before | After |
|---|---|---|---|---|
| 300 Gets of 450 keys, at one node | 2 of 67 | 0 of 93 | 127 | 11 |
| 100 Gets of 10,000 keys | 68 of 68 | 0 of 86, with a site's loss | 117 | 40 |
| 40 Gets of 8 MiB | 63 of 63 | 0 of 77, with a site's loss | 93 | 40 |
| 12 commits of 10,000 keys | 69 of 75 | 6 of 87 | 225 | 29 |

In the last three the backup stood still before, and was 5 to 7 s behind after. The flooding office pays: in the first row it got 13,400 replies instead of 29,500.

In two alternating pairs of `drill retry-storm --scenario disk`, other offices' transactions beside the flood succeeded at 69 and 93% before, and at 100% after.
The goodput of its storm, in which all offices misbehave, was 225 and 43 a second before, and 72 and 24 after. That is within its known spread, and was not examined further.

## Shared resources

*Order* says who loses when the bound is reached. An office's surplus has the priority of batch work, unless a row says otherwise.

| Resource | Bound | Order by priority | Order by office |
|---|---|---|---|
| Counter windows | A target latency; 8,192 waiting, and 16,384 requests in all | Counters only; lookups yield | The largest offices are refused; surplus leaves |
| A contended key | A lock wait of 50 ms; 1,024 waiting on each node | Locks go by priority, then age | None |
| Failure replies of a hot key | Two per lock period | None | None |
| Windows of large requests, batch work and reports | 300 ms of work; 256 waiting | Each yields to those above; surplus ranks with reports | Equal cost; the longest queue loses |
| Event loop | | Counters first; the rest gets a ninth | None |
| Request bodies | 512, 128 and 64 MiB by priority | Separate | None |
| Memory of requests and replies | 512 MiB | Refused from 256 MiB for reports and surplus, and from 288 for batch work | None |
| A coordinator's scans | 32 of several volumes and 1,024 in all, for each priority | Separate | None |
| An owner's scan reads | 48 a volume and 256 rounds; 64 and 512 for counters | A reserve for counters | None |
| Snapshots | 512 a volume | Those of reports count only against reports | Fair shares |
| Reads on the link | A queue of 25 ms | Shares of 64, 8 and 1 | [Equal shares](../../docs/admission.md#the-link) |
| Large batch and report writes on the link | One at a time in the cluster, unless a window covers them | Large counter commits need no turn | None |
| Disk reads | | Batch work delays reports and repairs by at most 0.5 s | None |
| Connections | 20,480 | None | Addresses that keep reconnecting are served last |

"None" by office is tolerable for counters because the surplus leaves their class first.

## What remains

- The first requests of a flood all run as counters, because a Get shows its size only in its reply, and each node judges alone.
- `OfficeFloodKnownIssueTest` has the cells that miss a gate for some seeds (IS10): commits of 10,000 keys and 10 MB, and scans of full pages.
- With disks of 100 MB/s instead of 250, commits of 8 to 10 MB got a healthy disk evicted as hung, also at report priority.
