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
