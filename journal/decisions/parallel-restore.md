# Backup and restore on every node

Model-written.

## Problem

One process read a backup and committed it through the commit logs, at 35 to 66 MB/s: five to ten days for 30 TB. The nodes wrote about 4.5 bytes for each byte of each copy.
No keyspace took writes until all were restored, and keyspaces, settings and tokens had to be created again by hand.

## How the records reach the copies

Only the last option was built. The figures of the others are counted.

| Option | Writes per byte and copy | Why not |
|---|---|---|
| Load one copy's files, and let resynchronization make the others | 1.0 | Entries commit beside the one loaded copy, so its failure leaves a history that no disk has, and needs `accept-loss`. The controller would need a rule to reset the volume. |
| Every member stages the files, and one entry installs them | 1.0 | A copy without the files cannot replay that entry, which touches catch-up, recovery and salvage. The volume's outcomes must be merged into the new generation. |
| Either of those | | Each volume needs one sorted stream, so an unsorted import needs an external sort, and another volume count makes each node read every partition. The feed lacks the records, so every consumer and the continuous backup must start again. A restore over existing records needs the former path too. |
| Entries whose bodies are only in memory | 1.0 | After a blackout, copies have flushed different prefixes. |
| **A transaction of one volume commits in that volume's log** | 1.0 for large values; the compressed log and one table for small ones | Chosen. |

Replication has no new rule, and the importer, exactly once, snapshots, the feed and undo are unchanged. The price is that small records which do not compress are written twice.

Three things remove the other writes. The entry is compressed. A value from 8 KiB shares one copy between the log and the cells, also below the 32 KiB from which values are staged. And a flush above all stored keys
gets its own table, which RocksDB ingests into the last level; before, the row that counts ingestions made every flush overlap every other.

### Wrong guesses

| Guess | What showed it | Fix |
|---|---|---|
| A restore's writes may be visible before they commit, since nobody else writes its range. | Reasoning: a repeated task would find the write equal and skip it, and a failover would then lose it. | B1 |
| The last copy need only refuse reads while it holds an undecided entry. | Reading L17 again: it may also lack one that the other copies later recover, below a version that it has served as complete. | B3 |
| A direct commit needs no rule for splits, since a split begins a new tenure. | The two halves may keep different uncommitted entries. | S8 |
| Any compression ratio is fine. | Replays and fetches bound their work by an entry's stored size. | Frames are padded to a fifth. |

## Dividing the work

| Option | Result |
|---|---|
| Tasks by key range | Each holds chunks of all partitions in memory, gigabytes at 64 partitions, and each volume gets interleaved streams, which are compacted. |
| **Tasks by partition** | Chosen. One chunk at a time, and each volume gets its keys in order. It relies on how scans divide volumes, so every key of both sides is checked, and a mismatch falls back to one pass. |
| Each node reads and sorts the changes since the base | 48 times the segments, and a work directory on each node. |
| **The command sorts them once, and sends each task its pages** | Chosen. |

A task is the command's own code on the node's threads, as an ordinary client. So admission control, tokens and the distrust of the store apply unchanged, and the command can run any task itself.
It takes no node's word: it reads a partition's last chunk from the store, and only its own run decides that a task has failed.

| Who names the store | Verdict |
|---|---|
| The request has the endpoint and credentials | A backup token could make nodes call any address, and credentials would travel. |
| A setting in the map | An admin token could make nodes write any path, and the map is shown in the status. |
| **The node's own options and environment** | Chosen. Without them the command works alone, as before. |

A split keeps each partition's keys, but deals them by the order of the splits. So a continuous backup's base records each partition's share of the hashes.
A snapshot's partitions span keyspaces, and are limited to the initial volumes instead.

## One restore per keyspace

A list of finished keyspaces in one restore would have told an undo that a rerun had replaced their history again. Separate restores already compose, so each keyspace has its own. They begin in one map revision:
otherwise a rerun could not tell a finished keyspace from one that had not begun. All outcomes are marked before any keyspace finishes, because an abort may be stored in another keyspace than the one it protects.

## Shared images

Six weekly bases of 100 TB would take 600 TB. Only the last option was built.

| Option | Result |
|---|---|
| Reuse whole chunks | A chunk holds 160 images. With 0.2% new ones a week, a quarter of the chunks change, and all do if small records lie between the images. |
| An object for each image, or packs with reference counts | A billion objects, or a garbage collector whose deletions would rest on the store's listings. |
| Refer to whichever base first held the value | A reader needs a chunk of every earlier base in memory, and almost no chunk is ever freed. |
| **A partition refers to one full partition of an earlier base** | Chosen. The shared partition is an entry of the later base too, so verification covers it, and it is deleted with the last base that lists it. |

The writer compares bytes rather than versions. That reads the shared chunks each week, but it proves that they are intact, and still shares after a restore has changed every version. The cluster's disks are read in full either way.

## Results

[performance-before-0.3.md](../measurements/performance-before-0.3.md#backup-and-restore) has the figures. The three changes that remove writes were measured only together, and the tasks' gain was not measured apart from them.

Images were already written once, by [staged values](staged-values.md), so they gain only the tasks. Their restore takes a third more CPU. One profile showed why in part: a snapshot's partitions span keyspaces,
so the tasks of each keyspace, also an empty one, search the chunks for its first key.

On four nodes the rate is near the former one. A volume has one batch in flight, so that its keys arrive in order, and a keyspace with few volumes is bound by that latency.
Ingesting files would avoid both this and the second write of records that do not compress.

## Tasks and passes in detail

This describes release 0.3.0. It stood in `docs/backup.md`, which keeps only what an operator acts on.

| Question | Answer |
|---|---|
| Where can a node be made to read or write? | Only under its own list, and only at the endpoint in its own variables. It refuses a location whose path leaves the list through a symbolic link, but follows links inside a backup. |
| Who can make it? | A backup token can have it write a base. Only an admin token can have it restore. The task calls the cluster with that token. |
| Which secrets travel? | The key and the token, over TLS, and only to nodes that accept the location. They stay in memory until the task ends. The store's credentials never travel. |
| A node fails, or cannot see the backup | Its task continues on another: a base after its last chunk, a restore within 5 s of where it was. If no node can run it, the command does. |
| The command is killed | The nodes stop their tasks within 15 s. Run it again. |
| What does a node spend? | Up to 8 tasks of about 200 MB, on threads of low priority. Admission control treats their requests as the command's. |

The command still does these alone: the outcomes, sorting the changes since a base, `--into`, a prefix with a tag, the comparison of `--existing keep`, and backup formats 2 and 3.

`--partitions` scans run in parallel, each over its own share of the volumes and through its own node. The default is 8, or up to 64 so that each node that writes the location has one.
A snapshot of keyspaces that were split has at most their initial volume count. A restore has as many tasks for each keyspace. `--partitions 1` disturbs the counters least. `--home-site` keeps them in one site. Each takes up to about 100 MB of memory, in `verify` too.

The first pass reads everything that the restore needs and compares it with the cluster, and `--dry-run` ends there. The second writes the differences at `batch`
priority, as a [bulk load](../../docs/architecture.md). Restored records get new, higher versions, and epochs do not change.
It writes least if each keyspace has the backup's volume count or a multiple of it, because each volume then receives its keys in order. A volume that waits for a [split](../../docs/growth.md) is written through the commit logs.
