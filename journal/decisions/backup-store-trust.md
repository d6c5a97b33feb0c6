# A backup distrusts its store

Model-written.

## Problem

Two S3 listings with status 200 and truncated XML made the follower delete 35 of a backup's 36 objects, under `HEALTH_OK`. A store that ignored `If-None-Match` let two followers
overwrite each other's segments. And retention counted from a moment that a damaged segment had made unrestorable (B64).

The parser was only the trigger. The follower treated "the store does not show it" as a fact, and acted on it destructively in three places: it discarded the bases after a
missing segment, renamed objects that it could not authenticate, and used their indexes again. Its retention had grown by a patch for each of B6, B49, B50, B57, B59, B60 and B63,
spread over five members and four threads, with real clocks. Each patch was tested by a script of 30 to 140 s that covered one order of events.

## The rule

**An authenticated read is evidence. Anything else that the store says is a hint.** A hint may cause work, but never a loss.

| Consequence | Mechanism |
|---|---|
| The catalog says what must exist. | It is written after each segment, with `segment_end`. A listing only saves the reads of the objects that it has; each omitted one is read twice. |
| An object counts as written once it has been read back. | `Repository::create_message` and `write_catalog` |
| No object is replaced or renamed. | Damage is a record in the catalog, which the next pass clears if the reply was wrong. The quarantine and `move_object` are gone. |
| A deletion needs new positive evidence. | `plan_maintenance` lets a base R replace earlier ones only after passes that began for R have read R's chunks, and a base with its segments up to R's version plus the retention. |
| A restore never chooses an older moment. | Without `--at`, its timeline must end at the last segment that the catalog or the store has. |
| The conditions of writes cannot be checked afterwards. | They are probed at each start. |

`plan_maintenance` maps a catalog, a schedule and the time to the status, the next base, the passes to begin and the bases to delete. `RepositoryWriter` carries that out, and has no clock
and no cluster. The passes' cursors are in the catalog, so a restart continues them; a full directory keeps them in memory. That was what the first attempt at B64 lacked.

## Options

### Unreadable segments at the end, when the follower starts

| Option | Result |
|---|---|
| Rename them and use their indexes again, as before | On S3 a rename is a copy of the bytes that were read, and a delete. A truncated reply thus destroys an intact segment. Rejected. |
| Begin a new feed and base | The simplest, but no moment is restorable until the base is complete: days at 30 TB, after a power loss of a store that ignores `fsync`. |
| A tree of feeds, which could also repair a segment in the middle | Timelines would overlap, and the gap checks of `undo` and `history` assume a line. Not built. |
| Leave them, and append a segment that continues the last readable one | Chosen. Readers pass over the *skip*. If it would bypass a complete base, a new feed begins instead, so no base is ever given up on a hint. |

The skip is written in the segment first, and in the catalog afterwards. In the other order, a late write or a second follower could put a different segment at that index.

### When to verify

| Option | Reads at 30 TB and the default schedule (calculated) | Result |
|---|---|---|
| Only the replacing base, as before | 30 TB a week | B64 |
| Everything before each expiry | 180 TB a week | Too slow. |
| Once, when written | 30 TB a week | The evidence is 35 days old when it is used. |
| Read back, two bases before an expiry, and each sequence at under one object a second | About 130 TB a week | Chosen. |

Chunks and segments have separate passes. With one pass for both, the newest base's segments would be read every 25 days instead of within hours to days.

### Markers

A restore or undo that cannot write its marker is refused (B34, B60), and `--without-marker` overrides that. The marker now precedes the first pass, which takes days at 30 TB and
was unprotected; a refusal also comes at once. One lifetime replaces the two kinds of marker.

A marker's absence is the one hint on which a deletion rests. Markers in the catalog would make that atomic, but a restore that runs as another user would replace the catalog by a file that the follower
cannot read. Fixed names would only exchange a listing for a `GET`, which can be wrong too. So the follower lists before and after it stores an expiry, and the restore checks that a listing has its marker.
At worst a moment before the retention period is deleted, and its restore fails with an error.

### The XML library

pugixml, from Debian: one call parses a reply and refuses truncated XML. Expat needs callbacks and a state machine, and libxml2 is far larger. The AWS SDK is not in Debian 12.

## The model test

`tests/backup/store_fault_model_test.cc` runs the writer and the readers in virtual time against a store in memory. Up to 30% of the calls fail or lie: listings that are empty, cut or lack a name; reads that
are refused, truncated, outdated or of another object; writes that are dropped but acknowledged, applied but unanswered, late or torn. It also hides the newest segments for a while, fills the store,
damages stored objects, expires the feed and restarts the follower. An oracle with its own search computes the restorable moments after each step.

It found three mistakes in this design, within its first 60 seeds:

1. `list` included a torn segment while the segment with its skip was stored, and the catalog was not. It now ends at the catalog's `segment_end`.
2. After two failed writes of the catalog and a restart, the skip was in neither the catalog nor the last segment, and the status named an unrestorable moment. A skip that a start finds is now stored before the next segment.
3. When a new feed followed unreadable segments, `list` included them until the next pass. They are now recorded as damaged at once.

Two more concerned a skip that only the follower knew. At seed 874, a full store counted retention from beyond it, and deleted three seconds too many. At seed 977, it was stored after its segment had been lost,
which hid two intact segments. Skips are thus the design's weakest part: all five mistakes involve one.

Eight rules were then removed one at a time:

| Removed | Caught by |
|---|---|
| Reading an object back; the default restore's check for later segments; markers | The model, at seed 0 |
| The passes before an expiry; storing a skip before the next segment | The model, at seeds 9 and 10 |
| The pass over the end of the retention period (B64) | The model, at seed 33, and only after it had learned to damage recent segments |
| Confirming a listing by a read | `EmptyListingsChangeNothing`. The model misses it: a wrong listing then loses nothing, and only fails a restore. |
| Checking the segment that a binary search has selected | `TruncatedReplyDuringTheSearchDoesNotEndATimelineBeforeItsMoment`. The former code lacked this check, so one truncated reply could make `restore --at` omit changes. |

A process test found one more mistake: after the newest base had lost its segments, no moment counted as restorable, so a full directory was never freed.

The model does not cover a rollback of the cluster, the scans of a base, S3's HTTP layer, or damage to the catalog. Process tests cover the first three.

## Costs and remainders

- Each segment costs a second `PUT`, for the catalog, and two reads. A versioned bucket needs a rule that expires old versions.
- If lost segments reach back into a complete base, there is now a gap until the next base. Before, that base was discarded, and an earlier one continued.
- Writing the catalog every 2 s exposes it to a store that loses recent writes, and it is the one object that all others need. `spare-catalog` is written only when the bases or skips change.
  An operator copies it: an automatic fallback would turn one wrong reply into an older state.
- No design can tell a store that consistently shows an earlier state from an older backup, without a second store.
- If the store hides intact segments at a start, and the feed then expires before it has repeated them, their moments are not listed, although the objects remain.

## The follower's checks and its retention rule

This describes release 0.3.0. It stood in `docs/continuous-backup.md`, which keeps only what an operator acts on.

| Check | When |
|---|---|
| It reads an object back. | After each write |
| It lists the newest base and the segments since, and confirms a missing object by reading it. | Every 5 s, plus 1 ms for each object |
| It reads and authenticates a base's chunks, or the segments up to the next base. A restart continues where it was. | After a pause of 5 s, plus 1 s for each of those objects |

The retention period ends at the newest restorable moment, or at the follower's time if that is earlier. A base is deleted, with its segments, once a later base covers the start of that period.

Before that, the follower reads two things in full: the later base, and a base with its segments that restores the end of the period. If either is damaged, nothing is deleted until others qualify.
This also works in a full directory, so a shorter `--retention-days` frees one.

A base omits each value of 8 KiB or more that an earlier base has under the same key. The follower compares the bytes, so it reads the shared values instead of writing them again.
A partition refers to one earlier partition, whose chunks stay until the last base that refers to them has expired.

A partition is copied in full again once those chunks are `--share-days` old, once the added and removed values reach half of their size, or after damage to any base. That costs:

- A damaged shared chunk affects every base that refers to it, so an earlier base may be no help. A new base that meets one counts as damaged, and a full copy follows it.
- A deleted record can stay in the store for `--share-days` beyond the retention and the base interval.

It keeps the job's keys in memory, and commits 200 records at a time, with reserved ids of the form `undo:HASH:VERSION:VERSION:PREFIX`.
