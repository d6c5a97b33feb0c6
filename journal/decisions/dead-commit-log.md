# What a dead commit log blocks

Model-written. Drill figures are single runs of `drill second-failure`: 8 nodes, 48 modelled disks, 341 volumes and 570 tx/s, most on 12 CPUs that up to three labs shared.

## Problem

Any commit log may hold any volume's latest writes, so every new owner asked every log. When one log's four disks failed, the volumes that those disks owned stayed stopped, although none had lost its copies.

| Code | Counter transactions that fail in the 15 s after a log's four disks fail | Longest gap of a volume |
|---|---|---|
| 607914b6 | 34.9% | All 15 s |
| With exclusion, and without recovery from memory | 28.2% | All 15 s |
| With both | 0 of about 8,600, in each of two runs | 0.27 and 0.30 s |
| With both, and disks that hang | 0, in each of two runs | 0.21 and 0.29 s |

When a volume's four disks fail instead, 3.3% fail and 3.7% touch a volume without a copy.

## Exclusion

The plan was rules X1 to X4 of [protocol-rules.md](protocol-rules.md) alone. **The wrong guess was that they would cure the case above.** An owner must outlive the log to exclude it, and the owners on the log's own disks do not.
Exclusion helps with the next failure, restart or drain, while the log stays dead.

| Choice | Reason |
|---|---|
| One command with the whole set, and one in flight | The refused logs are then the union of two sets. The same command logs the clock for X4. |
| An exclusion names its epoch, and is void below the map's `salvage_epoch` or generation | A salvage need not edit the state, and every later owner reaches the same verdict. |
| The map alone decides that a log is dead | Without a quorum no owner changes, and an exclusion that cannot commit would hold scans up. |
| A lock request waits for the withdrawal, and starts it | A refusal makes the coordinator retry in a loop. A log that the map wrongly shows as dead still commits. |
| X4 does not apply with one failure domain | Nothing commits there, and the map's timestamp floor covers those snapshots. |

A new keyspace still waits for every log: a node confirms its map through any one log, which is sound only because of that. Majorities on both sides would lift it, but would fail confirmations whenever one node of a small cluster is down without a quorum.

## Recovery from memory

| Option | Result |
|---|---|
| Keep owners off the disks that hold logs | It needs spare disks on every node, and the keys in doubt stay locked. |
| Hand the locks of a failed disk's owner to its successor, and log them | The volumes would open, but the keys in doubt would stay locked until an operator accepts a loss. |
| **Chosen: the node answers the log's recovery from memory** | Nothing is lost or locked. A log has no cells, so a complete copy is its state and its unapplied entries. |

The image holds only what the copy had synced, so each answer equals a delayed one from before the failure, and recovery's rules are unchanged. A log is now dead only if its nodes stop too.
Tests of a recovery without the last copy therefore restart that node.

## Four copies during a site outage

They join in the revision that evicts the site. With one site down, the loss of a node then stopped a volume for 0.49 and 0.56 s, and that of a disk group for under 0.42 s; two copies gave 0.47 s for the node.
The gain is for two nodes that fail together, which was not drilled. During the outage, p50 and p99 were 3.1 and 12 ms against 2.2 and 8 ms, with more labs beside it, so that is an upper bound on the cost.
On three CPUs shared with builds and simulations, both outage scenarios failed with gaps of 8 to 10 s.

## When all disks are slow

Disks that slow to 700 ms one group after another are each evicted as hung, again and again. The table counts 16 simulated runs.

| Code | Runs in which a commit log had one in-sync copy for over 1 s | Longest |
|---|---|---|
| Before | 10 | 64 s |
| The source sends a log's state from memory, instead of through its disk's queue | 11 | 56 s |
| Also, an evicted member stays while the others are no faster | 2 | 14 s |
| Also for a disk in its backoff, and for volumes | 0 | 0.3 s, for a volume |

The first change alone only moved the wait to the target's flush. A later run showed that the comparison must include the second domain, which is chosen last.

## Checks

Each rule's planted removal is caught by a scripted test. The one for reads before a takeover was missed at first, because the log's owner was the reading node itself.
The random faults stop a commit log and then depose owners. While that fault dropped the log's appends, it left too few votes in doubt: 100 s of seeds did not catch X1's removal. It now drops the acknowledgements, and the 77th seed does.

Of 5,250 seeds over six versions of the code, none gave a wrong answer, and four failed on progress, with every commit log serving:

| Seeds | Failure |
|---|---|
| 4506390, 4512529 | The final read of hundreds of keys got busy replies from a slow simulated disk. |
| 4512265 | Status kept reporting `QUORUM_PINNED`. |
| 4512227 | A backup that read a few outcomes per request lost its snapshot and did not end. Its page needed longer than the timeout, and each busy reply discarded the records read so far and renewed no lease. Such a page is now returned early. |
