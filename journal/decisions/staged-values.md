# Writing a large value once

Model-written.

## Problem

With four copies, a photo was written twelve times: into four copies of a commit log, four of its volume's log, and four value files. Commit log headers added up to 1.4 more.
It crossed the link two or three times, on the connection that counters use. The target workload is 100 TB, mostly images. The limit is four writes and one crossing; the gate was five writes.

## Options

| Design | Writes per byte, four copies (counted) | Crossings | New rules |
|---|---|---|---|
| Before | 12 | 2 or 3 | |
| A. The cells adopt the log's copy on the same disk; commit logs keep values | 8 | 2 or 3 | None between nodes |
| B. A, and a commit log's copy is shared with a volume's on the same disk | 7.97 with 576 disks | 2 or 3 | None |
| C. The receiving node stages the value in the members' value files, outside any log; all logs hold references | 4 | 1 | About nine |
| D. The value is staged in the volume's log, and the later entry holds only a reference | 4 | 1 | V1 to V4, and three more |
| **E. As D, but the later entry repeats the value, and messages and disks omit the repetition** | **4** | **1** | **V1 to V4** |

A and B miss the gate. Only E was built.

**C** makes staged values a second replicated state beside the log. Each of these needs a rule: a member that joins between staging and applying is not complete without them; a successor must find them on disks that are no longer members;
such a disk may delete one only after asking a commit log; recovery evidence, the deletion of stale copies (C12), salvage and status must count them; a catch-up and a feed need an overwritten value from some other disk.
The volume's log has all of that already.

**D** breaks the state machine's contract that it writes cells without reading them. A snapshot's chunks reflect different indexes, so a replayed reference can find its staged cell deleted. It would need values in the checkpoint,
which is rewritten for each chunk; a replica that waits for reads before it applies; and a feed that looks back for a staging that its copy may never have had.

**E** keeps every entry complete. Snapshots, scans, the feed, backups, catch-up and old logs needed no new logic. The two omissions are compression: a miss costs bytes, never an answer. Its price is memory copies.

## The questions, and E's answers

| Question | Answer |
|---|---|
| Members or the owner change between staging and voting | The vote is refused (V1), and the value is staged again. This is simpler than tracking each value's durability, and it lets a salvage order a staging by the vote's epoch. |
| The owner changes after the vote | The staged cell is committed state. The takeover reads it, and logs the put with its value. So does an owner that only reads, which also looks in its unapplied entries. |
| The label, and retention for both sites | The value committed in the vote's epoch, so the vote's durability covers it. The other site's copy keeps the staged cell until it receives the put (V4). |
| A salvage without the value | It was staged in the lost site alone. The put is skipped, and the lost period is extended over its transaction. |
| Abandoned values | The owner deletes them on a message or a timeout (V2). A successor scans for them 3 s after it starts (V3). A list in the checkpoint was rejected, because a salvage can copy cells without their state. |
| Resends | The hash of the mutations is taken before the value is replaced. A resend stages its value again, and then finds the outcome. |
| Admission and space | The space check and admission precede the staging. The node's limits are those of a commit log, and the owner gives credit as for commits. |

The rules and their counterexamples are in [guarantees.md](../../docs/guarantees.md#counterexamples).

## Sharing one copy on a disk

| Choice | Rejected | Reason |
|---|---|---|
| One file per volume and eighth of the retention | A file per value; a file per segment and volume | 3.5 million files a disk; files of 1 MB |
| The cells take a hard link | One directory with a common search for garbage | Each side deletes its own name, and damaged cells can be quarantined without the log's values. |
| Values are written before the log, per volume | Inside the log's frame | A counter's record would wait for the syncs of photos. |
| The cell finds the copy by a seeded 128-bit hash and its version | A hint through the cell buffer | The small-record path is untouched. With the version, equal photos are not merged by accident. |

The log's retained values are now usually the live ones, so deleting the newest photos frees nothing until the log releases them. A disk therefore retains at most half of its free space.
