# Cluster-wide settings live in the map

Model-written.

## The problem

Each process read `[timing]`, `[control]` and the scrub interval from its own file, and nothing compared the files. A script raised the lease to 3,000 ms on
every machine and then ran `node add`, which handed out the 400 ms of `init`. The owner trusted its lease for 2,700 ms and its successor waited for 400 ms: a
stale read in 3 of 3 runs, under `HEALTH_OK`. The same path gave a new node no read log.

Two faults met. The lease protocol relied on an equality that no message carried, and the settings had as many owners as there were files. Each is fixed by itself,
so that the lease is safe even while processes disagree, as they do during every change.

## The lease

| Question | Options | Choice |
|---|---|---|
| Whose duration counts | Refuse peers with another value; the shorter of the two; the grantor's, sent with the grant | The grantor's. Only the grantor waits, so only its value matters. Refusing peers would turn each change into an outage. It adds 4 bytes to a heartbeat. |
| What a restarted node waits for | See below | The map keeps the former duration until it cannot be running any more. |

A restarted node has forgotten its grants, and waits for one full duration unless the former owner shows the new map. After a change, "one duration" is ambiguous:

| Option | Why not |
|---|---|
| The current setting | A node grants 8 s, the setting falls to 0.4 s, and the node restarts: a stale read. `RestartedMembersWaitForALeaseFromBeforeTheChange` shows it. |
| Persist the longest grant in the state file | The file is written in the background, and may be lost or rolled back. The grant would have to wait for a sync, and the test above erases the file. |
| Always the limit, 60 s | After a blackout with one site missing, no volume would serve for a minute. |
| The longest value ever set | Needs no controller logic, but one mistyped value would slow such recoveries for good. |

The controller drops the former duration 60 s after every node has reported the revision that shortened it. The revision determines the duration, so a node at that
revision grants no longer lease, and a later process grants only once its disks are registered, which is in a later revision. The wait is the limit of the setting and not the former duration,
because before an adoption a node may have used any value. A node that stays down keeps the former duration in the map. That costs time only when another node restarts and a former owner is silent.

A forced recovery can lose a change. The nodes' map outlines hold the settings, so the merge restores them and records their lease as a former one.

## Heartbeat and suspicion timeout

These need no agreement for safety. The first guess was that a mixture would evict healthy nodes, because one that slows to a heartbeat a second is silent to a peer that still suspects after 400 ms.
With every process switching at once, and one node 1.5 s late, the simulator evicted nothing: the active controller always has the new timeout first, and peers keep the deadlines that they computed earlier.
What does happen is that the last short lease lapses before the first slow heartbeat, so every read waits. Each process therefore keeps the shorter interval and the longer timeout for one suspicion timeout.
The lease is left out of this, because the argument above needs it to follow the revision.

The detectors hold a reference to the one `Timing` of their process. Constructing them again on a change would need no edit to them, but would forget every backoff and blank the status for a moment.

## Files that disagree

| Option | Result |
|---|---|
| Refuse to start | After every `settings set`, no process whose file came from `init` could restart. |
| Lower the health | Pages an operator for a value that has no effect. |
| Ignore it, and raise a notice | Chosen. Only values that a file spells out count, so a file without them never disagrees. |

The read log is the exception. The manual told operators to turn it on in a node's file, and ignoring that would silently drop audit records. So the map can require the log, and a file can only add one.
Its path stays in the file: in the map it would let an admin token append to any file that a node can write.

## Maps of earlier releases

The active controller's file is no guide, since the lease and `[control]` had an effect only on nodes. A majority is wrong in the case that caused the bug, if most nodes were added later. So nodes report
their files, and the controller takes the safest value of each setting. Taking the maxima keeps "three heartbeats" true, because it holds in each file. A node that was down at the adoption may have granted
its own file's lease, so until the former duration is dropped, a restarted node also waits for that.

## Checks

| Check | Result |
|---|---|
| Each rule removed in turn: the grant's duration, the former duration, the interim timing, the merge after a forced recovery | A scripted test fails for each. The first versions of the tests missed two: the grantors applied the longer lease themselves, and the interim timing prevents no eviction. |
| 600 seeds of random timing changes amid random faults, with unequal files | No violation. Its first 20 seeds caught none of the removals, so it shows that changes break nothing else, and the scripted tests guard the lease. |
| A lab of 160e5a6 with leases of 3,000 and 900 ms in its files, restarted on this code | Adopted 3,000 ms, and named the other node. |
| Five changes, a link cut and a node restart on that lab, under 60 commits and 2,000 reads a second for 75 s | No wrong answer, error or timeout, and no eviction from the four changes before the cut. One run. |

## What stays in the files

Cache, buffers, capacity, log retention and disk mode describe a machine. `copies_per_site` is shown but fixed: nothing tests a change of it.

## While a change spreads

This describes release 0.3.0. It stood in `docs/settings.md`, which keeps only what an operator acts on.

A change of the timing evicts no node, and no mixture of old and new values gives a stale read.

| Setting | Rule |
|---|---|
| Heartbeat interval, suspicion timeout | For one suspicion timeout, each process keeps the shorter interval and the longer timeout of the two. |
| Lease | Each grant states its duration, and a new owner waits for the grants that were really made. |
| Lease, after a restart | A node has forgotten its grants, so it assumes the longest duration that may still run. After you shorten the lease, that is the former duration until a minute after every node has the change. A node that stays down prolongs this until you [remove](../../docs/maintenance.md) it. |

A cluster from a release without these settings takes them from the files at its first start, and records the event `SETTINGS_ADOPTED`. It waits until every
node has reported, or until half of them have and no disk has come up for 10 s; meanwhile each process follows its own file. Where the
files differ, it takes the longest timing, the highest rate, the shortest scrub interval, `window` over `off`, `fixed-rate` over `delay` over `off`, and `required` if any node has a read log.
