# Promise check of release 0.3.0

A model wrote this check and this page. It wrote none of the product, and its client, workload and checker share no code with `lab/check` or `audit/`. The harness is not in the repository.

**On the release candidate 578c06ea, it found no lost write and no wrong answer** in 96 scenario runs with six new seeds. It found [one wrong error code](#findings) before that, which the candidate fixes.

## Method

Each scenario starts a cluster of 4 to 8 nodes with `twinstore-lab`, with its files in memory. Clients of both sites use the HTTP API, and record every request and reply.
They send duplicates to both sites, other mutations under a used name, racing aborts, and timeouts of 4 to 60 ms. One reader stays on each node, whatever its state.

Every request body puts a unique marker, so the final state shows which body of each name committed. The checker replays those transactions in version order, and compares the replies with the replay.
It then looks for a cycle among write, read and real-time dependencies.

## Promises

They come from the project's requirements, [guarantees.md](../../docs/guarantees.md), [api.md](../../docs/api.md) and [change-feed.md](../../docs/change-feed.md). The amounts are for the candidate: 1,159,701 requests.

| Promise | Check | Amount |
|---|---|---|
| No acknowledged write is lost; transactions are atomic | The final scan equals the replay, and has every acknowledged marker. | 187,691 commits |
| Reads are linearizable; transactions are strictly serializable | Each value was committed, each condition held, and the graph has no cycle. | 699,284 records read; 29,881 read-only commits |
| Range conditions | Both sites race to insert into an empty range. The replay has no unexpected record. | 26,564 conditions |
| At most once; aborts and `Twinstore-Not-Applied` are final | A name has one body and one version, and no reply contradicts it. | 224,948 names |
| Adds | Returned values equal the replay. Reads of sums are monotonic and within their real-time bounds. | 79,981 results and reads |
| Scans and aggregates show one snapshot | All pages equal the replay at one version. | 28,457 snapshots; 15,201 aggregates |
| The feed has each change once and in order | It also has everything up to each `completeVersion`. | 644,656 changes |
| `durability` never overstates | While a site is unreachable, new commits report two disk groups. | 14,268 replies |
| A healthy cluster reports two sites | Before the faults and after the repair, while status is `HEALTH_OK`. | 22,596 replies |
| A write needs two failure domains | With one machine left, nothing is acknowledged. | 6,685 requests in 24 periods |
| Service resumes within 30 s | Both sites' clients commit 40 keys in each keyspace. | 125 probes; the longest took 3.6 s, which can include a client timeout of 3 s |
| Reduced redundancy is reported, and repaired | From 3 s after a fault, no volume counts a failed copy. Every scenario ends healthy. | 4,584 comparisons |
| The map has one history | Every acknowledged `token create` survives. Status never shows `MAP_CONFLICT`. | 1,608 tokens |
| Overload gives busy replies | At most 1% of the requests in a period get no reply or a timeout. | Counters: 9,324 served, 683 busy, 1 unavailable, **11 timed out or unanswered**. Batch and reports: 465 served, 260 busy, none timed out. |
| Restore and undo | A restored moment equals the replay. A repeated undo reverts once, and keeps later writes. | 12 restores, 12 undos |

## Scenarios

Each ran once per seed, for 30 to 160 s. Eight clusters shared 12 CPUs, so each committed only tens of transactions a second, apart from the overload's extra load.

| Subject | Scenarios |
|---|---|
| Sites | Power loss of each site, and a blackout. Each site wiped and rebuilt in turn. Two-way, one-way and flapping link cuts. Pauses, including a site that wakes up isolated. |
| Disks | Slow, hung, rolled-back, corrupted and destroyed disks. Disks of 128 MiB filled until they refuse puts, and then a power loss and deletions. |
| Data | Splits during faults. Values of 8 KB to 8 MB during faults. A killed backup follower, an undo during a link cut, and restores. |
| Two machines a site, each in several disk groups | The other site and one machine fail in either order, or random faults overlap. One machine is then destroyed. There are three layouts of groups, with one or two copies per site. |
| Controllers | One is rolled back, emptied or killed during a link cut, during a blackout, or just after `site pin-quorum`. There are one or three witnesses. |
| Overload | A cluster on one CPU is offered 4,000 transactions and 4,000 lookups a second, and loses a site. |

The lab's own `drill chaos` also passed on the candidate, with the seeds 73101 to 73103: 178,941 acknowledged transactions, none lost, and a longest gap of 14.0 s.
Its generator logged that it was behind by a whole timeout in all three.

## Evidence that the check can fail

- Each run corrupts one correct history in 20 ways, and requires the matching violation. Examples are a lost write, a stale read, a repeated add, a torn snapshot, an omitted change and an overstated label. All 20 were rejected in each run.
- On 5786da36, which has bug M1, all four runs of the two main scenarios with two machines failed. In two, the last machine acknowledged hundreds of writes. In the other two, its destruction left volumes unavailable, with `MAY LOSE DATA`.

## Findings

| Finding | State |
|---|---|
| A feed got `aborted`, "token has expired", while the former copies with its entries were on failed disks. Once those were healed, the same token delivered every change. The manual promises `unavailable`. 5786da36 has the bug too. | Fixed by 578c06ea. The reproduction, which fails a volume's original disks in turn, now names the disk. |
| In 8 of the 18 runs that destroyed a machine, the cluster was not healthy 20 s later, and the harness ran `disk declare-lost`. That includes all 6 runs that destroy the last machine after a site outage. Nothing was lost. | The manual [requires this step](../../docs/guarantees.md#data-loss-that-is-survived) when only one reopened disk is left. |
| With a pinned quorum, a blackout and one emptied voter need `controller confirm-restart`. The harness now confirms in that case. | It follows from the [rules for restarts](../../docs/controllers.md#what-happens-after-a-restart). |

Three failures during development were errors of the harness, and were corrected before the candidate:

- It rejected `HEALTH_OK` with a failed disk group, although the copies had been rebuilt on other disks within a second. It now checks each volume's copies.
- It started the job to undo before the backup's first base was complete. The product correctly refused that undo.
- It stopped filling the disks before they were full.

## Not checked

- Commits after 578c06ea, except that the three controller scenarios also passed with three new seeds on ef48ab59. That includes 669e9ef8, which changes how etcd members resume.
- Real devices, separate machines, more than 8 nodes, more than a few hundred MB, throughput and latency.
- Wrong or drifting clocks, and outcomes that are older than a few minutes.
- The client libraries, tokens' roles, upgrades, S3, bulk loads, partitioned scans, and commits without an outcome key.
- The limit of 5 minutes for reports, the order in which priorities are refused, and a rebuild that lasts longer than seconds.
- The forks of the map that were fixed for this release. The controller scenarios also passed one run on a build from before those fixes, so they are weak evidence about them.
