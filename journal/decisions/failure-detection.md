# Failure detection

**Problem.** A commit waits for the whole write set, so a silent member stops its volumes until it is evicted. The goal
is a gap under 1 s for a node or site and 0.3 s for a disk, with no eviction when everything is slow at once (C13).

The options below were compared by reasoning. Only the chosen design was built and measured.

## Nodes

- *The controller's own timeout.* Rejected: a poor link to the witness would evict a healthy site.
- *Evict whoever a peer reports.* Rejected: a link cut evicts both sides (C5), and one isolated node accuses everyone.
- *Chosen: a greedy vertex cover of the reported cuts.* Cuts inside a site are resolved first. If covering the rest would
  take most of the favoured site, it is a link cut and the other site loses. The decision waits until one cut has been
  reported for 1.5 heartbeats and then covers all cuts, so one failure takes one revision.

Nodes in service have priority over returning ones, whose connections come up one by one. That alone would let a single
isolated node keep everyone else out, so a larger connected set replaces it once the cuts have lasted 3 s.

## False evictions

On 2-core machines at 2,000 tx/s, three live nodes were evicted in 8 minutes, and the log did not say why. The guess was that heartbeats
wait behind other work in the event loop. We logged every pause and every change of a node's unreachable list, and ran `f21204f` on 48
machines for 150 s with four busy processes beside each node. There were 8 pauses of over 150 ms. The longest, 246 ms, made four peers report
the node, from 89 to 220 ms *after* it had resumed and was reporting again: its first heartbeats echo what it read before the pause. One
such report that lasted 75 ms was enough for an eviction. That run missed one narrowly and evicted no node, so the three evictions
themselves were not reproduced.

- *Send heartbeats from another thread.* Not built. The pauses we saw were on machines with stolen time, which stops every thread, and a
  node whose loop is stuck should be evicted.
- *A longer timeout for all.* Rejected: it adds to every failover.
- *Chosen: a cut between two reporting nodes must last 1 s more, unless it looks like a link cut or an isolated node.* Those break most
  connections to a site, and both ends report each one. A node that has paused accuses nobody. The cost is that a real cut between a few
  live nodes stops their volumes for 1.5 s instead of 0.5 s.

A pause of over about 0.4 s still evicts the node: it cannot be told from a crash.

## A dead site that won

Under overload, cuts count only after 3 s. A cut across the link that began before a site died was therefore confirmed first, alone, and was
resolved as a link cut in favour of the dead site. Now a site whose nodes are mostly silent is not favoured, and the delay does not apply to
a site in which no node reports.

## Overload

With all 48 nodes on one machine at a load average of 75 and no fault injected, missed heartbeats caused 30 revisions in
10 s, up to 300 disks evicted at once and a false winner; each revision added load. A longer timeout for everyone would
give up the 1 s goal. Instead the controller looks for disjoint pairs of live nodes in one site that lose contact, which no
single failure and no link cut produces, and then waits 3 s longer. The cost is that a real partition inside a site, or a
node failure during overload, takes about 3.5 s. This is tested with model nodes; [scale.md](../measurements/scale.md) has later runs on 48 separate machines.

## Disks

A fixed stall timeout would evict every disk when a shared device stalls. "The peers show no stall" is not enough
either, because an idle peer shows none until its next probe. So a stall counts only while peers finish syncs that ended
well after it began, or after 1 s, when every disk has been probed. Reports are sampled at different times, so the end
of a shared stall looks for one heartbeat like a lone hang; a second report must confirm it. One working peer for two
stalled ones is enough, because half of all disks hang when one site's storage does.

Slowness is judged within the site, since a site that receives a resync is always slower than its source. The factor of
8 and the floors of 30 ms and 250 ms are estimates and have not been tuned on hardware. [disk-drills.md](../measurements/disk-drills.md) has later changes.

The first version trusted the reported latency at any time. That average changes only with syncs, and an evicted disk gets
none, so a disk that had recovered would have stayed evicted. A verdict now needs four syncs with a latency that is not
falling, and expires.

## Controllers

The first version counted a controller as up while its process reported. In a drill, status said that failover was ready
while a restarted member was still an etcd learner; the drill destroyed the other site and the quorum was lost. A
controller now counts only while its member serves linearizable reads.

## Measurements

`controller_test` runs five real controllers against model nodes in virtual time: 2 ms per message, 10 ms per commit, no
CPU time. Silent loss of a site, until the evicting revision is committed:

| Disks | Volumes | Copies per site | Time | Largest map message |
|---|---|---|---|---|
| 4 | 8 | 2 | 480 ms | 1.5 KB |
| 16 | 32 | 1 | 490 ms | 1.9 KB |
| 576 | 4,096 | 2 | 470 ms | 77 KB |

Planning that revision for 4,096 volumes took 13 to 15 ms of wall time with two copies per site and 31 to 32 ms with one,
and a pass that changes nothing about 2 ms (three runs each, on a busy machine). Its delta is 584 KB, so updates travel as
Zstandard frames, compressed once per revision. At 77 KB, a push to the 24 nodes of one site is 1.8 MB,
or 74 ms of a 200 Mb/s link; from the witness it does not use the link.

## Pauses of a machine

On 48 machines with up to 23% of their time stolen, 162 working disks and one running node were evicted in 30 minutes. The monitor compared a disk only with
other machines' disks, and a write's duration includes every pause of the threads that carry it.

- *Subtract the pause from the reported latency.* Rejected on paper: it lowers the site's median, and the disks of a quiet machine then look slow.
- *Longer limits for all.* Rejected: it gives up the 0.3 s for a hung disk on good machines too.
- *Chosen: each node reports the longest lateness of its 20 ms timer in the last 5 to 10 s.* The limits of its disks rise to three times that, so a pause under 33 ms
  costs nothing. A slow disk is excused only as far as its siblings are slow too. A stall of all disks of one machine waits for the suspicion timeout, and a node that has
  paused may be silent for up to 200 ms longer (250 ms in the `SIGSTOP` runs' first build).

Alternating runs of fdb316e and 2559c87, 50 s each, with 8 nodes of 6 modelled disks on one 8-core virtual machine. The figures count evictions per node and revision.
The first pair of the first two rows ran on an earlier build of the same rules. The rules were not measured separately.

| Disturbance | tx/s | Before | After |
|---|---|---|---|
| A real-time process takes one of a node's two cores for 20 to 450 ms, about a quarter of the time | 1,000 | 29, 21, 27 hung | 1, 2, 5 hung |
| `SIGSTOP` of one node for the same periods | 1,000 | 2, 1, 3 of the node | 0, 0, 0 |
| Real-time bursts of 40 ms on every core, 20% of the time | 400 | 6, 9 hung | 1, 0 hung |

Seven of the nine remaining evictions came within 5 s of the disturbance's start, presumably before the loop itself had paused for as long. A disk thread can starve while the loop runs on another core.
The scheduler's state of the writing thread would show that directly; this was not built. No run reproduced a slow verdict, so only model nodes test that rule.

A node that stays in service also delays its volumes at every pause. Under `SIGSTOP`, 27, 1 and 1 of 50,000 transactions were refused as busy, against 0, 0 and 33 before.
A disk that really hangs cost 0.227, 0.196 and 0.228 s, against 0.194 and 0.248 s. A stopped node cost 0.87 and 0.78 s, against 0.87 and 0.81 s.

## A whole site

[site-gap.md](site-gap.md) continues this section, and [slow-nodes.md](slow-nodes.md) covers nodes that answer late.

Detection was 0.42 s of a site's 0.96 s gap ([scale.md](../measurements/scale.md)), and it used the timeout that protects one pausing node. The silence of every node of a site, both to the witness and to the other
site, is far stronger evidence. The witness now acts on it after 300 ms and without a confirming report, which also puts the whole site in one revision. 200 ms would fail a site over for
one lost burst of packets, because Linux retransmits after 200 ms at the earliest. A controller inside a site hears both kinds of evidence over the link, so it keeps the old rule.

New owners would then have waited for the 500 ms read lease, so that is now 400 ms. Reads wait when a member pauses for about 260 ms, instead of 350 ms. The two changes were measured together:
`SIGSTOP` of North, alternating runs, 341 copies per node as in the full topology, one 8-core virtual machine.

| Cluster | Steal | Gap before | Gap after |
|---|---|---|---|
| 8 nodes, 1,000 tx/s | under 5% | 0.57, 0.59, 0.66 s | 0.46, 0.45, 0.50 s |
| 20 nodes, 400 tx/s | 7 to 10% | 0.70, 0.70, 0.76 s | 0.60, 0.67, 0.57 s |
| 20 nodes that stop over 0.5 s | 3 to 7% | 1.27, 1.25 s | 1.05, 1.05 s |

A site that fails gradually still costs the duration of its failure plus about 0.5 s. The faster rule masked the planted bug `let_a_dead_site_win_a_cut`, whose test now also runs with two nodes per site.

## A cut inside a site, and a last copy

Model-written. The cover evicted a node that was cut from two of its site, although it had a volume's last copy. It now tries the cover without such nodes too, and takes it if that frees them of all cuts, loses no other last copy,
and evicts at most a quarter of the working nodes. Without that bound, one isolated node would keep all others out, or leave a lone site with one disk group.

## Stalls that are not the disk's

Storing photos at full rate evicted 35 disks on 48 machines, and a thread that lost its CPU in a write looked like a hung disk (S26). The simulator showed the worst form: on saturated disks
one false eviction caused a resynchronization, which caused the next, and goodput fell to 0. The evictions went on for over 20 s after the load. Its disks do not report the size of a write, so no allowance applied.

| Change | Its own effect |
|---|---|
| A stall is no hang within three times what two disks of the site have lately finished, up to 1 s | `SaturatedDisksAreNotEvicted`: evictions in three of three seeds, and then in none. A real hang is found in 1 s instead of 0.2 s for the 5 to 10 s after such stalls. |
| Letting the simulated disks report their writes' sizes instead | Also none. Not kept, because real stalls on a shared device have no size either. |
| The stall of a log write restarts whenever the kernel shows its thread as runnable | A spinning thread reports no stall (`LogProgressTest`). The kernel's total of run queue time would not do: it grows only once the thread runs again. |
| The allowance for each 256 KiB is deleted | The allowance by throughput covers it; no test changed. |

Neither change was run with photos on 48 machines. The allowances for pauses and for a whole machine remain, because they cover stalls of the kernel's threads, and only those machines showed them.

## The rules in release 0.3.0

[docs/failover.md](../../docs/failover.md) summarizes these rules. The constants and exceptions are kept here.

### The active controller

The active controller, the one beside the etcd leader, turns the nodes' reports into revisions of the cluster map.
Standby controllers receive the same reports and revisions, and relay reports that the active one misses. A witness
leads while it reaches both sites, and keeps the lead until it does not. Only the active controller chooses the winner of a link cut, so witnesses that see different things cannot choose two. Times on this page are for the default [timing](../../docs/settings.md), and `src/common/timing.h` holds the thresholds.

Client calls do not hold up these decisions. Administrative changes alternate with routine revisions. Reads such as `GetStatus` take about a quarter of the
controller's time at most: equal requests share one answer, and one that has waited for a second gets a busy reply.
The active controller logs the evidence for each eviction, and a node logs when it has sent no heartbeat for 200 ms.

### What is detected

| Failure | Rule | Decided after |
|---|---|---|
| Disk I/O error | Its node reports it. | one report |
| Emptied or rolled-back disk | It reopens with a new UUID, without its last registered incarnation, or with a write counter below its last report or its checkpoint, which is stored every 5 s. If the earlier UUID returns with its counter, its data counts again. | on opening |
| Hung or slow disk, node, site or link | [It takes far longer than its peers.](../../docs/failover.md#comparison-with-peers) | 0.18 to 15 s |
| Dead or cut-off node or site | [Its heartbeats are missing.](../../docs/failover.md#reachability) | 0.3 to 8 s |

### Comparison with peers

A part is slow when its delay exceeds both a multiple of its peers' delay and a floor. So nothing is evicted when everything slows down together.

| Delay | Peers | Factor | Floor | Lasting | Verdict |
|---|---|---|---|---|---|
| A disk's write in progress | Its site's median write, and at most 5 s. Other disks must finish theirs meanwhile. | 16 | 100 ms; 1 s in an idle cluster | 40 ms | hung |
| A disk's mean write | The median of its site's disks that are being written | 16 | 10 ms | 1 s; 0.5 s at twice the limit, and 0.4 s at three times | slow |
| A counter's read in a disk. Any other operation may take 10 s longer. | The disk's own writes. A third of the other disks must have no stall. | 16 | 500 ms | 2 s | hung, and slow once it ends |
| Each of a disk's last five read probes, 2 s apart | The slowest probe of its site's median disk, and its own writes | 16 | 30 ms | | slow until all five are below the limit |
| [A node's heartbeat round trip](../../docs/failover.md#slow-nodes) | The other nodes of its site | 4 | Theirs plus 15 ms, or plus the link's round trip | 1.5 s | bypassed |
| [A site's median disk](../../docs/failover.md#a-slow-site-or-link) | The other site's | 8 | 50 ms | 3 s | suspended |
| [The longest backlog for the link](../../docs/failover.md#a-slow-site-or-link) | The longest inside a site | 8 | 50 ms | 3 s | suspended |

A slow disk owns nothing, and keeps only the memberships that no other disk of its site can take. Load and a shortage of processor time raise the limits:

| Cause | Allowance |
|---|---|
| A large write | It is no hang within four times what its bytes take at the disk's or its site's recent throughput, or at 1 MB/s if that is faster. |
| Stalls that other disks finish | A write is no hang within three times the longest stall that two disks of its site have finished in the last 5 to 10 s, up to 1 s. |
| A thread without a CPU | During its first second, a write's stall counts from when its thread was last seen running or waiting for a CPU. |
| A busy disk | It is not slow within twice what the size of its writes and its queued operations would take a peer. Each other operation in progress adds 15 ms to a probe's limit. |
| Pauses of the event loop | Each node reports its longest in the last 5 to 10 s. Three times that is no hang (up to 400 ms), no slow site or link, and no slow disk if the node's other disks are slow too. |
| A stall of all disks of one machine | It counts after 400 ms, unless the whole site stalls. |

### Reachability

Above 16 nodes, processes read the nodes' heartbeats and reports every 10 ms, which saves wake-ups; measured round trips omit that wait.
Each node reports the peers with which no heartbeat round trip has completed for 400 ms. The controller evicts the nodes with the most broken connections until none remains.
Wherever this page counts nodes, those of one [machine](../../docs/deployment.md#machines) count as one together.
It evicts no node that only the controller cannot reach.

| Failure | Evidence | Decided after |
|---|---|---|
| Dead site | The active witness has had no report from any of its nodes for 300 ms, and most of the other site hears none of them. With another controller active, or fewer than 3 machines in the site, each node is judged alone. | about 0.3 s |
| Dead node | It stopped reporting, and its peers cannot reach it. A node that has paused lately may be silent for twice that pause longer, up to 200 ms. | about 0.5 s |
| Isolated node | It still reports, but it and most nodes of a site cannot reach each other. | about 0.5 s |
| Link cut | One site wins: reporting to the controller first, then current commit logs, then two working disk groups, then current volumes, then a [pinned quorum](../../docs/controllers.md#pin-the-quorum-to-a-site), then not drained, then working disks, then `preferred_site`. | about 0.5 s |
| Partial or one-way cut | The longer wait lets TCP retransmit, and lets a node resume after a short pause. If the evictions would take a volume's last current copy, one site wins instead. Inside a site, the peers of that copy's node are evicted instead, up to a quarter of all working nodes. | about 1.5 s |
| Leases that arrive expired | For 3 s, every heartbeat round trip takes almost 90% of the lease duration or more. | about 4 s |
| Path that carries only heartbeats | After a failure of the connection for records, no 10 KB probe returns for 5 s, as with a wrong MTU. | about 8 s |

While the link delivers data but holds all heartbeats up, the other site stays reachable for up to 5 s; reads wait for their leases meanwhile.
When several separate pairs of live machines in a site lose contact, the cluster counts as overloaded, and for the next 15 s
a cut, a dead node or a hang must last 3 s longer before anything is evicted. The loss of a whole site is not delayed.

### Returning to service

A commit waits for the members of its commit log and for its volumes' owners. It waits for a volume's other members only at the start of an epoch, and once the volume has
[12 MiB of uncommitted writes](../../docs/architecture.md#transactions). A part that is *on trial* is such a member only: it takes real writes, and delays no counter if it falls behind.

| Part | First backoff | Then |
|---|---|---|
| A disk that was hung, or whose node was unreachable | None. From the second eviction, it must work for 0.25 s. | On trial for 2 s, unless its node was unreachable for the first time. |
| A slow disk | 15 s, or until its writes are fast, if it still has any | On trial until it has been below its limits for 2 s. |
| A slow node | 5 s with under half of the excess, during which it is on trial | It returns. |
| A suspended site | 4 s with fast probes | [On trial](../../docs/failover.md#a-slow-site-or-link) for at least 8 s. |

Each eviction doubles the backoff, up to 64 times the first, and each period in service as long as that maximum undoes one doubling. A volume that has no alternative uses a disk regardless.
While an evicted node's heartbeat round trips to most nodes of a site exceed 250 ms, it returns only after 30 s without a timeout.

### Slow nodes

Each node reports the median of its heartbeat round trips to the other machines of its site, which a slow network path and a slow event loop both raise.
A site of two machines uses the round trips across the link. A node [above the limit](../../docs/failover.md#comparison-with-peers) is bypassed if:

- At most one in eight machines of its site is that slow (one in a smaller site). A slow link, jitter and a general overload therefore change nothing.
- The median event loop of its site is at most 60% busy, so the others can take its work.

If only the others' load prevents the move, the node keeps its work, and status and events still name it as `NODES_SLOW`.

| A slow node | |
|---|---|
| Loses | The ownership of its volumes and its commit log, and each commit log membership that another node of its site can take. |
| Keeps | Its copies of volumes. |
| Clients | Routes name the new owners. Its responses have the header `Twinstore-Slow-Node`, and `/healthz` answers 503. It still serves every call. |
