# A restore's outcomes, first pass and batches

Model-written. It follows [parallel-restore.md](parallel-restore.md) and [B66](../bugs/bug-B66-restore-of-outcomes-is-serial.md).

## Problem

On 48 machines, 111 GB and 5 million outcomes took 1,278 s against a limit of 44: 745 s for the outcomes, 163 s for the first pass, and 370 s for the records.

## Outcomes

A commit has a cell for each name and each further keyspace: 1.3 in the registry workload, and 2 or more from a library's helper. Each session writes all cells of its commits twice.
One process sent them in the order of their ids, so each cell cost its volume a read, a lock, a vote and a log entry.

| Option | Verdict |
|---|---|
| The same calls from every node | Counted: the cluster handles about 210,000 participants a second, so over 100 s, and hours for five days of outcomes. |
| Batches by the volume of the visited cell, with all cells of a commit in one transaction | The other cells stay scattered. |
| Write the final state at once, or mark a whole range in the map | Halves the writes, but a node of 0.3.0 would confirm a resend whose writes are not yet restored. |
| Tasks by volume, from one partition of outcomes for each | Needs a new backup, and the matching of volume counts that records need. Older backups would stay serial. |
| **Tasks by key range, which divide 32 MiB of cells by volume** | Chosen. Every backup already has its outcomes in key order, so the command only reads up to 64 chunks for the bounds. A continuous backup adds a sample of its changes. |

A task's memory is that buffer and two chunks, whatever the number of outcomes. With 1,365 volumes in a keyspace, a call has about 90 cells.

### Cells of one commit in separate transactions

[exactly-once.md](exactly-once.md) made them one transaction, because an interrupted restore had left a cell that the next restore did not visit. `outcome_batcher.h` keeps that property by order instead.

| Hazard | Rule | Test in `OutcomeBatchTest` |
|---|---|---|
| The next restore sees its keyspace's cell in the right state, and another cell stays uncertain. | Cells in the restored keyspace are marked first, and made certain last. | `RestoreAfterAnyInterruption...` |
| That cell is uncertain, another is still certain, and the next backup's state is uncertain too. | A mark sends every commit that is already uncertain. | `RestoreOfAnUncertainWrite...` |
| Another commit under the still unmarked name replaces a marked copy. | Copies are marked again after the names. | `CopyIsMarked...` |
| A stalled task marks a cell after its final state. | A mark is refused once the restore has its `records_version`. | `DelayedMark...` |
| An owner in another keyspace has not heard that the restore was replaced. | A mark writes such a cell even if it is unchanged. | `MarkWritesACell...`, which checks only the write |

The first four tests fail without their rule. `RandomRestoreTest.AnswersMatchBetweenTheCallsOfRestores` interleaves single calls with resends, backups and other restores; it does not find the third hazard.

A node of 0.3.0 ignores the filter, and changes all cells at once, which keeps both rules. It lacks the fourth rule, so in a mixed cluster a stalled task can leave a resend refused, but never applied twice.
The command of 0.3.0 lacks the second. That matters only if it restores a backup that was made during an unfinished restore, after a newer command was interrupted in its mark.

### Lookups of stored outcomes

With batches, 37% of the nodes' CPU time was in lookups. A rewritten cell is read twice, and each read opened its outcome file and decompressed a block of 32 KiB.
A disk now keeps 32 such readers with their last block. The keys of a call ascend, so most lookups find their block loaded.

## The first pass

It decides whether existing records refuse the restore, finds damage before anything is destroyed, and sizes the keyspaces. If the range has no record and its keyspaces no outcome, only the sizes remain.
A snapshot's partitions now list them by keyspace, with the first chunk of each, which also saves the binary search for it. A snapshot of 0.3.0 lacks them, and keeps its first pass.

The outcomes are still checked first (K9), and so is the existence of every chunk. A damaged chunk then ends the restore with exit code 3 instead of 1, and leaves the empty range partly written and blocked.
Deciding by keyspace was rejected: damage in an empty keyspace would then follow the replacement of another's records.

## Records

| Cause | Change |
|---|---|
| 500 rows with their conditions cost over 512 units. Once a node's commits are slow, such a batch waits for the turn that one node of the cluster has at a time, and blocks that node's queue. | A bulk load's batch costs at most 500 units. |
| A keyspace with a home site has all owners and tasks there, and uses one direction of the link. The keyspaces ran one after another. | The next keyspace of the other site is written meanwhile. They still finish in order. |

Both were found by reading, and are not yet confirmed as the causes on 48 machines.
