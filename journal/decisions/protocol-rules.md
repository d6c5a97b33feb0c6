# Protocol rules and their counterexamples

These rules keep the [guarantees](../../docs/guarantees.md). Update this file when a protocol changes. It assumes the terms of the [architecture](../../docs/architecture.md). Each rule exists because a design without it fails in the given sequence.
Comments in the code cite the labels. The tests in `tests/sim/` whose names begin with a label replay its sequence. A, B, C and D are disks of one volume.

## Replication, control and conditions

| Label | Sequence without the rule | Rule |
|---|---|---|
| C1 | A and C commit a write while B is away. B rejoins, and A dies at once. B never restarted, so recovery believes its log and drops the write. | Recovery needs a trustworthy member of every configuration since the last entry that it found. The map keeps those configurations. Reopened members are trustworthy only in two failure domains (M1). |
| C2 | A former owner returns with an uncommitted entry, appends the new owner's later entries to it, and wins a recovery. | An entry counts only if the owner's lineage has its epoch at its index. |
| C3 | A deposed owner still holds read leases while a successor commits: the successor's successor, an owner chosen by recovery, or one whose members lack the new map or have restarted and forgotten their grants. | No new owner serves until earlier grants have expired. Grants name a map revision, and a starting process assumes that it has just granted a lease. |
| C4 | B is fenced, is rolled back, and acknowledges a delayed append of the former owner. | Messages name the disk's incarnation, which changes at every open. |
| C5 | In a link cut, each site evicts the other from its own volumes. No transaction that spans both can run. | The map records one winning site. It takes every volume of which it has a current copy. |
| C6 | A transaction is resent while its first attempt is undecided. It applies twice, or is reported as failed. | Each name of the transaction is locked, and its outcome stored, in a volume that the name alone selects. |
| C7 | A commit log drops a record that one volume has not logged, and that volume's owner fails. Or a repeated lock request and decision arrive after the release, and apply again. | A record stays until all its volumes have committed it. A decision counts only if its timestamp exceeds the vote's. |
| C8 | Two transactions each check what the other writes. An add lands below a version that was already read. Two adds return one number. A slow clock commits into an open snapshot. | Conditions hold locks, reads wait for undecided adds, `returnValue` locks exclusively, and timestamps exceed every closed snapshot. |
| C9 | The leading controller reaches only one site. The other misses a map revision, so its leases are invalid and its reads stall. | Map updates and failure reports travel through any controller or node. |
| C10 | A restarted witness is either distrusted, and a surviving site has no quorum, or trusted after a rollback, and the map forks. | Restarted etcd members vote only under the [restart rules](../../docs/controllers.md), which `tests/supervisor/` and `tests/etcd/` cover. Nodes refuse a forked map. |
| C10a | Two controllers are added while two others are down. After a blackout, those two and a rolled-back third are a quorum of the five voters that they know, and the map forks. | A quorum of supervisors stores each change of the voters before etcd gets it. The restart rules hold for the voters before and after it, and an older log does not resume. `MembershipModel` checks blackouts at every step, and `RandomFaultTest` runs the supervisors through crashes, cuts and rollbacks. |
| C11 | A write reaches only A. The others are evicted, A's new epoch commits it, and a resend reports success. | Nothing commits within one disk group. |
| C12 | B is stale, and C alone has logged the writes since. D replaces C, C's log is deleted, and A dies. | A former member's data stays until the volume has its target of in-sync copies, or, on a disk that needs the space, in-sync copies in two disk groups. |
| C13 | Overload slows all disks. Each is evicted, and each replacement starts a full copy, which adds load. | Slowness is judged against peers. A replacement takes only the log while the original may return. |
| C14 | After a loss, B's old copy is at index 100 of a history that forked at 10. B acknowledges the new entries from 11 on, its log trims them as applied, and A dies. | A copy whose base has left the lineage stores no entry until its disk durably trims none. |
| C15 | A snapshot omits the records that B's version says it has. But B has a deleted record, or lacks one after a salvage. | Each chunk has a digest of the records that it omits. B takes them from its old copy only if that matches, and otherwise fetches the whole chunk. |
| Q1 | All nodes admit uploads for a disk at 90%, and its log runs out of space before the controller has a report. | Each node reserves space for a commit within its [share of the disk's room](../../docs/disks.md#reserved-space). |
| Q2 | A site returns over a slow link. Each of its copies keeps the new entries while it waits to fetch its gap, the disks fill, and the intact site refuses puts. | A disk that is short of space [catches up one copy at a time](../../docs/disks.md#returning-copies). The others stay stale, and keep their data. |
| A1 | A delayed or duplicated administrative change arrives after the operator has reverted it. | A change needs a ticket from one controller process, which accepts it once, and only within the request's timeout. |
| R1 | A renewal finds no hold. A hold is inserted after checking the old licence, and both commit. | A range lock covers the keys that other requests hold or wait for, and those that they use later. Like any lock, it is void once its owner is replaced (L1, L2). |
| R2 | A hold is in the owner's memory when the check scans the disk, and on the disk when it reads the memory. | The check collects the range's writes in memory first. |
| R3 | A copy has an add with version 7, and not yet one with version 5. A transaction reads that sum, and its condition on version 7 holds. | A copy returns an integer only if its log shows that no later commit is at or below that version. |
| R4 | A function refuses a renewal for a hold that a stale copy shows. Or it scans a range, and then gets a key that was inserted meanwhile, whose condition exempts it from the range's. | A helper validates the reads before it returns an error or a read-only result. The first read of a key, also as absent from a range, counts for the whole run. |
| R5 | A function reads a counter, adds 1, and returns the sum as a ticket number. The reply is lost. The rerun sends the same add, gets the stored commit, and returns the next caller's number. | A function's conditions are part of its commit's identity, so a rerun with other reads gets `already_exists`. |
| H1 | An overwrite is acknowledged before its owner has the decision. A read that begins afterwards passes it. | A read waits for every writer that holds the key when it arrives. An overwrite that locks later takes effect after the read. |
| H2 | A write is acknowledged before its owner has the decision. A condition on its result is refused against the earlier record. | Without its lock, a condition fails only if its version is not 0 and the record's is higher. The reply's conflict comes from a later read. |
| M1 | Two nodes of one machine hold a site's copies. The other site is down, and the machine fails. | A site's copies are on different machines, and two on one machine count once towards the target. The controller never chooses members in two disk groups of a single machine. |
| M2 | A former owner's disk goes to a new node. The next owner takes that node's heartbeat for the end of the lease, and writes while the former node still serves reads. | A disk changes its node only while no configuration of any volume, current or earlier, names it. |

## Commit logs

Here a *log* is a [commit log](../../docs/architecture.md#transactions), and a *record* is one transaction in it. A *tenure* is the period of one owner, identified by its first epoch.
A record's *label* is its durability. To *pin* and to *close* are the two rounds that [open a snapshot](../../docs/architecture.md#scans).

| Label | Sequence without the rule | Rule |
|---|---|---|
| L1 | An owner grants a key and fails. Its successor grants the key again, and both records commit. | A new owner collects the volume's unreleased records from every commit log that is not excluded, and applies them before it serves. A log answers once it has that map revision, and its earlier appends have committed. |
| L2 | A former owner's vote is appended after the log has answered the new owner. | A log appends only votes whose tenure is current in its map. |
| L3 | A log's new owner delivers or aborts an attempt and fails. Its successor chooses another end of the log. | A log sends nothing until its epoch start has committed. |
| L4 | A lock times out, and then its record commits. Or a delayed request locks a key forever. | Only the log's owner ends an attempt that has voted. The holder asks it every 300 ms, and it aborts the attempts that it does not know. |
| L5 | A reply says that nothing was applied, and the log's successor commits the record. | After an append, or a call without an answer, the reply is the outcome or says that it is unknown. |
| L6 | A coordinator and an owner are cut off together, and check a condition against stale records. | A reply that depends on a vote follows a committed record, even if nothing is written. A failure with an id is stored under the id's lock. |
| L7 | A new owner receives a record that the volume already has, and adds twice. | A volume's checkpoint lists its applied records, above a floor for each log. |
| L8 | Records of two logs are replayed in the wrong order. Or a successor issues a version below that of a transaction that only checked the key. | A key's writes are logged in version order. A volume logs every commit timestamp, also without a write. |
| L9 | A replacement member takes over a log without its acknowledged records. | Unreleased records are in every member's checkpoint, and releases are logged. |
| L10 | A record is acknowledged in two sites. Its volume logs it in one, which is then destroyed. | A record's label is the weaker of its log's and its volumes' durability. With two sites in it, the record stays until its written volumes hold it in both sites, and a salvage applies it at the gap. Beyond 12 MiB, such records take room from new transactions. |
| D1 | A record is labelled for two sites, and commits in one. The log's owner or its successor reports the label. | An owner reports two sites only for a record that it committed in both, or if the other site's copy of the log had caught up when it took over. |
| D2 | The first reply says two sites. A successor in one site reports two disk groups, and releases the record to a volume that is in one site. | The label decides the release, whatever the owner has reported. |
| L11 | One volume's log stalls. Its records fill every commit log, and all writes stop. | Each volume has a limit on its uncommitted writes, and on the records that wait for it in each log. Counters have their own. |
| L12 | A scan misses an acknowledged write, or shows half of a transaction. | A pin waits until the earlier votes are decided. A close raises the clock before it waits. A new owner raises its clock to the highest version of every commit log that it asks. |
| L13 | A planned move waits for a commit log that is down. | A volume is moved only if it has excluded every log that does not serve. After a failure, the logs are asked while the leases expire. |
| L14 | A node whose disks have failed refuses its offices. Or a forwarded commit is refused, and a copy of that message commits. | A node without its log forwards commits, and a refused call never runs again. A log is never removed. |
| L15 | A takeover waits behind a volume's repair. Or a site with stale logs wins a link cut, and can take over no volume. Or during a site outage, two nodes take a log with them. | Logs are repaired at once, ahead of all other repairs. A site that holds a log alone has four copies of it. Current logs count first in a cut. |
| L16 | A node whose map lacks a new keyspace denies its records, omits them from a scan, or reports a `completeVersion` above its first commit. | A new volume serves only once the owner of every commit log knows it, and raises its clock to theirs. Before such an answer, a node waits until all members of one log have echoed its clock without a later map. |
| L17 | With one failure domain left, a new owner reads a key whose latest write is in its uncommitted entries or in a commit log. Or a log recovers elsewhere, with a record that its sole member lacks. | Such an owner reads only what no commit log can contradict. The [rules](#reads-with-one-failure-domain) follow the table. |
| L18 | A log's four disks fail together. Their volumes lose their owners, and none opens until an operator accepts a loss. | A node answers a log's recovery from memory, with what its copy had synced, as a member that was never reopened. It forgets that copy when the disk opens again or is declared lost, and in a salvage or forced recovery. |

### Reads with one failure domain

L17 consists of these rules:

- The owner collects the records that the logs know to be committed. It asks every log before each read and pin, and answers only for keys, or a whole volume, with no further record.
- A log's sole member also decides the attempts that a volume's owner still holds. It aborts one only once the map has its highest version.
- A recovery waits for a sole in-sync member, unless that disk has failed or was reopened. A reopened one that recovers is in sync again.
- Before a pin or the read of an integer, the map gets the highest version of each log's sole member. Later owners and salvages discard the records above it.
- A partitioned scan replies only once the map has a timestamp floor at or above its version. Every later commit exceeds that floor, and a feed closes at it.

## Partner commits

The *entry node* receives a request, and its [partner](../../docs/architecture.md#one-link-round-trip) in the other site coordinates it.

| Label | Sequence without the rule | Rule |
|---|---|---|
| P1 | One owner of a partner's log aborts an attempt. A later one receives its delayed plan and vote, and commits without the lock. | Only the tenure that the plan names adopts the attempt. |
| P2 | A holder asks before the plan arrives, and unlocks. Its vote then commits. | A partner adopts only attempts above the last one of that entry node that it has adopted or aborted. For any other it starts a new attempt. |
| P3 | The entry node replies, and a member without the record takes over. Or it takes a later epoch's entry for the record. | It replies and decides only when every member, in its incarnation, has acknowledged the entry in the same two-site epoch. |
| P4 | The entry node decides a record while an earlier one is in flight. After a takeover, the volume takes the earlier one for applied. | A decision's floor counts uncommitted records too. |

## Excluded logs

A volume *excludes* a [commit log that does not serve](../../docs/architecture.md#a-commit-log-that-does-not-serve), so that its next owner need not wait for that log.

| Label | Sequence without the rule | Rule |
|---|---|---|
| X1 | A volume excludes a log that holds an acknowledged write to it, and its next owner skips that log. | An owner excludes a log only after its takeover, and while each of its votes for that log is aborted or has its commit in the volume's log. |
| X2 | An owner votes for a log and fails. Its successor finds the exclusion, and not the withdrawal. | The log's lock requests wait from the append of the exclusion until the withdrawal has committed. |
| X3 | A successor reads an exclusion, and misses the withdrawal behind it. Or a salvage has lost the withdrawal. | A successor skips the logs that are excluded once its epoch start has committed; an owner that only reads goes by the last command that it holds. An exclusion from before a salvage or a forced recovery is void. |
| X4 | A successor lacks the excluded log's clock, and votes below a version in a closed snapshot. | An exclusion carries the owner's clock. While one is in force, the owner commits its clock before it answers a close, unless it has one failure domain left (L17). |

## Large values, upgrades and bulk loads

| Label | Sequence without the rule | Rule |
|---|---|---|
| V1 | A record with a [staged value](../../docs/architecture.md#large-values) is acknowledged, and the only disk with the value fails. Or the value is staged while a site is away, the site returns, and the reply says two sites. | An owner votes for a reference only if its value has committed in the volume's log in the current epoch. |
| V2 | A request times out while its decision is delayed. The owner deletes the value, and fails. | A value stays while an attempt that has voted for it is neither aborted nor logged. |
| V3 | A new owner deletes a staged value that it does not know, and then receives its record from a commit log. | It deletes the values of earlier owners only after its takeover has logged their records. |
| V4 | A salvage applies a record with a reference at a gap. Or a value was staged in the destroyed site alone, and its record commits after the gap. | The salvage reads the staged cell. A put whose value is lost is skipped, and the reported lost period covers its transaction. |
| F1 | An old release starts after `upgrade finalize`, and applies entries in a format that it misreads. | A process stops at a map, a state file or a disk's outline with a [feature level](../../docs/upgrade.md#rolling-upgrade) above its own. It serves a disk only with a map that has registered it since the start. |
| F2 | A node is rolled back, and its disks are registered. A new active controller still has its former process's report, and finalizes. | A report counts only if its node had applied the revisions that registered its disks. |
| F3 | A forced recovery loses the revision that raised the level, and a rollback seems free. | The nodes' outlines hold the level, and the merge takes the highest. |
| B1 | A read shows a [direct commit](../../docs/architecture.md#bulk-loads), and the owner fails before any member has it. Or another transaction checks the key meanwhile. | It stays invisible, and keeps its locks, until its entry has committed. |
| B2 | A direct commit is refused, and a copy of its message commits later. | The owner remembers each result for 10 s, starts no older request, and ignores those for another tenure. |
| B3 | The last copy serves a snapshot without a direct commit that the failed copies have. It fails too, and they recover that commit at a version inside the snapshot. | Direct commits follow a committed entry that begins a load. Until one ends it, a new owner serves nothing before its epoch has committed. |

## Splits

A [split](../../docs/growth.md#how-a-volume-splits) gives half of a parent volume's keys to a child.

| Label | Sequence without the rule | Rule |
|---|---|---|
| S1 | A disk applies a new entry of the parent, and crashes before it has the child. Or a recovery trusts a half-built child. | Neither volume takes an entry on a disk until that disk has forked its copy, with the unapplied entries. The child's lineage is written last, and a fork without it is repeated. |
| S2 | The child recovers from a copy that lacks the parent's last writes, or commits while the parent's former owner has a lease. | The child inherits the parent's configurations, and both begin a new tenure. C1, C3, L1 and L2 then cover the split. |
| S3 | A record is acknowledged before the split. The parent logs it afterwards, the log releases it, and the child never gets it. | A part that was voted before a split belongs to both volumes. A log learns of the split before it accepts the parent's report. |
| S4 | A node with an old map reads or writes the child's key in the parent. | A request names the volume's number of splits, and the owner ignores any other. The node divides the request again. |
| S5 | A scan with an old map reads only the parent, which has deleted the child's keys. Or it reads a key from both. | Owners' replies make the scan's node apply the splits before its snapshot. The node compares the volumes once the snapshot is open. A volume returns only the keys that it had then. |
| S6 | A backup resumes a partition on a new snapshot, in which that partition has other keys. | A later child joins its parent's partition. |
| S7 | A feed passes the split in the parent's log before it has a position for the child, and skips the child's earlier changes. | A copy answers only a reader that has the same splits. The child's position starts at the parent's, and its earlier entries come from the parent's log. |
| S8 | An uncommitted entry survives in the parent and not in the child, so a transaction is half applied. | A volume splits only while a commit log holds each transaction of its uncommitted entries. So one that is to be split takes no direct commit, and waits for the end of its load. |
| S9 | Damage to a disk's log takes the parent's lineage back to before the split. The disk deletes its child, and forks the purged parent. | A copy's header holds the lineage of its cells. A disk forks only if every lineage, header and entry that it has of both volumes is from before the split. |
