# Fencing and ownership

## Problem

One site cannot tell a dead peer from a cut link. A former owner may be paused and wake up later, and a disk may come
back empty or restored from an old image. None of these may produce a second history or a stale read.

## Options

| Option | Why not, or why |
|---|---|
| Raft per volume, five voters | A majority of 2+2+1 needs a data-free voter in each of 4,096 groups, on the commit path, and a plain two-site mirror is impossible. |
| Ownership leases in etcd, as Patroni does | An etcd outage stops writes, and write safety would depend on clocks. |
| Write to all members, configuration in etcd (PacificA, Vertical Paxos) | Chosen. Any one member of a configuration proves what it committed, and the data path never touches etcd. The cost: one slow member stalls a volume until it is evicted, so eviction must be fast. |

These were compared on paper; only the third was built.

## Decisions made while building it

**The seal is not written to disk.** The first design persisted a promised epoch on each member. A member accepts an
append only if the epoch is the one in its map and the append names the disk's incarnation, and the incarnation is
renewed at each open. A restarted disk is therefore named only by configurations newer than any it has seen, and the
promise need not outlive the process. That takes one sync out of every failover. It also covers a rolled-back disk, for
which a persisted promise would be worthless.

**A lineage replaces predecessor checks and truncation.** A log with gaps makes "join pieces where predecessor epochs
match" awkward: the end of an old piece cannot be judged until the gap before the next one is closed. Each epoch's first
append carries the table of (epoch, first index) of the owner's history. A stored entry is valid exactly if the table has
its epoch at its index. The shared log needs no truncation records, and nothing is overwritten.

**An epoch starts in one round trip.** Every member holds all committed entries, or is syncing and needs none before
its join point. The owner therefore sends everyone the entries after its own commit index and needs no handshake. A
change of members under the same owner does not interrupt reads or proposals.

**Leases are per pair of nodes.** Per-volume leases would cost 4,096 x 3 renewals per period. A grant names a map
revision instead of volumes. A heartbeat that shows a later revision releases the older grants, so a planned move does
not wait for expiry.

A hole found on paper: a member seals, the new owner commits, and the member then restarts with no map or an old one.
If it echoed heartbeats as grants, the former owner would get a valid lease again. A node grants nothing until its map
names the new incarnation of one of its disks, which proves that the map is newer than anything its earlier process saw.

**Recovery runs in the candidate owner, not in the controller.** The controller only names a syncing member as owner.
That node seals the other copies, judges the evidence, and assembles the volume with the same fetcher that closes an
ordinary gap. A wrong choice by the controller costs time, never data.
