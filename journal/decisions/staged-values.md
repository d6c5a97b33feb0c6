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

The rules and their counterexamples are in [protocol-rules.md](protocol-rules.md).

## Sharing one copy on a disk

| Choice | Rejected | Reason |
|---|---|---|
| One file per volume and eighth of the retention | A file per value; a file per segment and volume | 3.5 million files a disk; files of 1 MB |
| The cells take a hard link | One directory with a common search for garbage | Each side deletes its own name, and damaged cells can be quarantined without the log's values. |
| Values are written before the log, per volume | Inside the log's frame | A counter's record would wait for the syncs of photos. |
| The cell finds the copy by a seeded 128-bit hash and its version | A hint through the cell buffer | The small-record path is untouched. With the version, equal photos are not merged by accident. |

The log's retained values are now usually the live ones, so deleting the newest photos frees nothing until the log releases them. A disk therefore retains at most half of its free space.

## Measurements

`bench/paths.py --copies 4`, three alternating runs on 12 CPUs and one ext4 disk that builds also used. "Before" is the code from before the new storage layout and commit path too, so the rates do not isolate this change.
Device bytes are `write_bytes` of the nodes. They omit the file system's journal, which each sync of a value file adds to.

| Puts | Device bytes per byte, before | After | MB/s, before | After | p50 in ms, before | After |
|---|---|---|---|---|---|---|
| 100 KB, 8 in flight, 1 GB | 14.2; 14.2; 14.2 | 4.43; 4.43; 4.43 | 83; 90; 88 | 120; 124; 121 | 9.1; 8.2; 8.6 | 6.3; 6.1; 6.2 |
| 100 KB, 1 in flight | 22.6; 22.4; 22.4 | 4.51; 4.50; 4.50 | 29; 30; 32 | 28; 25; 29 | 2.5; 2.4; 2.4 | **3.3; 3.3; 3.3** |
| 1 MB, 1 in flight | 19.5; 19.7; 19.5 | 4.15; 4.14; 4.15 | 57; 64; 65 | 67; 68; 67 | 16; 13; 14 | 13; 13; 13 |
| 8 MiB, 8 in flight | 15.2; 14.6; 15.7 | 4.06; 4.26; 4.37 | 53; 51; 50 | 69; 70; 61 | 1,089; 1,215; 1,156 | 892; 919; 1,078 |

The short runs overstate "before", since new log segments are filled with zeros. Gets of the 1 GB ran at 1,013 to 1,183 MB/s before, and 1,122 to 1,175 after. Two other runs of 8 MiB values gave 4.68 and 4.73.

| Cost | Size |
|---|---|
| A lone upload waits for two more syncs and one more round trip | 0.9 ms here; a link adds its round trip, and two above 256 KiB. Not timed with a link. |
| A hedged or resent upload, or one whose condition fails, is written before it is refused | Four writes. The excess of the 8 MiB runs was partly whole extra values, probably hedges. |
| CPU | The same at 100 KB, a third less at 8 MiB. Copies and their page faults dominate. |

## What went wrong

| Attempt | Result |
|---|---|
| `memmem` found each value in its entry | 13% of all CPU, since it preprocesses the whole needle. The offsets are now passed along. |
| A file's last index was saved 10 s after its end, and not at all once it was released | A restart took the volume's last index for an overdue file, and trimmed the volume's whole log. A test found it. |
| One byte told whether a payload had values | Random payloads of the store's model test took the slow path, and their callbacks came out of order. |
| `oversize_threshold:0` in jemalloc | No gain at 8 MiB, and 100 MB more memory. |
| The first test of V4's lost period | Its held message was local, so it passed with the planted bug. |

## Known issues

| Issue | State |
|---|---|
| U4 | Ended for values of 32 KiB or more: a put of 4 MiB at 3 Mb/s changes no epoch, and counters keep committing in both sites. It remains for a commit of many smaller values. |
| N10 | Ended for such values with two copies per site. A replacement member still gets the value with its entry, across the link if its site has no other copy. |
| U6 | The log's segments peak at 1 MiB in its script, against 36 to 53. The script now counts the log's value files too, against a retention of 4 MiB. They peak at 30 to 33 MiB, so U6 stays open. Releasing at the end of each round and flush, and asking for a checkpoint, changed nothing and were dropped; the cause of the delay is not known. |

## Checks

The simulator stages even small values in two seeds of five from 1,000,000. It checks each acknowledged value's disks against the reply, that a volume logs every put, and that no staged cell is left.
Each of nine planted bugs fails its scripted test; five of six that were also tried with 25 random seeds failed there too. `drill site-failover` passed `power-loss` and `empty-disks` with 400 MB and a retention of 32 MiB.
Of 4,060 seeds from 4,400,000, on four builds, one failed. In 4410910 the checker's read of hundreds of keys never finished on the simulated disk that takes 10 ms for each. It passes since that disk recovers when the faults end.
