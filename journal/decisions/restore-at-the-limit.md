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

## Measurements

Labs of four nodes on four CPUs of a machine with a load average of 70 to 200, so CPU seconds of the nodes are more reliable than wall times. "Before" is e47858ed. A row is one run unless it lists several.

| Backup and lab | Programs | Seconds | CPU seconds |
|---|---|---|---|
| 255,000 records and 81,000 outcomes of the registry workload, written by e47858ed; 384 volumes | Before | 58; 64 | 109; 111 |
| | Outcomes by volume | 31 | 70 |
| | All changes | 34 | 64 |
| 609 MB of photos and records; 96 volumes; a link of 200 Mb/s, whose limit is 12 s | Before | 38.5; 37.7; 38.1 | 58; 56; 56 |
| | Outcomes by volume, one pass and smaller batches | 31.9; 31.5; 32.1 | 44; 44; 44 |
| | And both sites at once | 26.6; 24.2; 26.2 | 43; 42; 44 |
| The same records; eight nodes; a round trip of 100 ms | Outcomes by volume, and one pass | 227 | 127 |
| | And smaller batches | 185 | 115 |
| | And both sites at once | 123 | 101 |
| Generated outcomes alone; 384 volumes | 195,000 | 34 | 67 |
| | 780,000 | 123 | 294 |

The second group's records were compared with the backup after every run, and the first group's after one run of "Before" and after "All changes". The generated outcomes were not read back.
The largest node peaked at 281 MB with 195,000 of them, and at 543 MB with 780,000, when it ran more tasks at once.

A small lab understates the gain for outcomes, since its volumes already shared calls, and one process could load it. An outcome now costs about 0.38 ms of these CPUs, with a flat profile.
By extrapolation, 300 million need 115,000 CPU seconds: 40 minutes on 48 event loops that did all of it. No run had more than 780,000.

| Cost | Size |
|---|---|
| Smaller batches, for 80 MB of 240-byte records in 8 volumes | An import takes 75 CPU s/GB instead of 66, and runs at 18 to 20 MB/s instead of 18 to 22. A restore runs at 13 MB/s instead of 11 to 13. |
| Counters at 150 tx/s, during a restore of other keys of their keyspace | p99 rose from 32 to 41 ms to 357 and 449 ms; before, to 205 and 477. None was refused or failed, and the histories passed. |

## What stands in the way

- Each outcome is written in two phases and through a commit log, and a commit over two keyspaces in each of their sessions: about three writes for each cell.
- A batch of photos takes four or more round trips, and admission control runs one at a time on a node once that exceeds 300 ms. With a round trip of 100 ms, the lab above restores 5 MB/s.
- A snapshot has one partition for each keyspace's outcomes, which one node scans. It read about 75,000 a second from 128 volumes here, and 30,000 from 1,365, where each read of 18 outcomes opens all files of its volume. These may be the partitions that ended 70 s late on 48 machines; the nodes now log each task's partition and duration.
