# Closing a gap

## Problem

A member that returns or joins must obtain what it lacks at a cost that follows the bytes changed, and a copy of 7 GB
must resume after a crash at either end. Longhorn's rebuilds that restart from zero, or that escalate to a full copy after
one timeout, show what goes wrong otherwise.

## Options

| Option | Result |
|---|---|
| Dirty bitmap, as in DRBD | Fits blocks, not records, and gives recovery no ordered log to assemble. |
| Store the last-changed index in each record, and send newer records | Sends the fewest bytes, but scans the whole volume after any outage, and needs tombstones to be retained. |
| Retained log, else a RocksDB snapshot held by the source | The snapshot dies with the source process, so the copy restarts. |
| Retained log, else a fuzzy snapshot plus log replay | Chosen. |

These were compared on paper; only the last was built.

## The fuzzy snapshot

The target takes the source's transaction state at index i, then reads key ranges one by one, each at whatever index
at or after i the source has reached, from any full copy. It replays the log from i. That is correct only if replaying
a write twice is harmless, which an `add` is not. So the owner logs the resulting value of each add in the decision, and
applying a command never reads a record. Two more gains follow: members apply without disk reads, and RocksDB needs no
merge operator.

The source keeps no state between requests. The target stores its resume key atomically with each chunk, in a new
generation beside the old cells, and switches generation in the batch that holds the last chunk.

## Omitting what the log holds

The state used to be taken with the first chunk, so a volume that waited its turn was sent with every record written since its
member joined. The member had all of those in its log already. In the lab, live writes are half of the resync rate.

| Option | Result |
|---|---|
| Take the state at once, and omit cells with a later commit timestamp | Chosen. Every decision raises the state's highest timestamp, so a cell above it was written by an entry that the target replays. |
| Take the state late, and replay only the writes since the join | A decision needs its prepare, which may precede the join. Not built. |
| Apply the log into the partial copy as it arrives | No replay, but the log would then be trimmed, and recovery needs it to complete a stale copy. Not built. |

The price is a longer replay, in events of 32 KiB. A snapshot that has no cells yet starts again if the log after its state has a hole,
because the source may have trimmed those entries by the time that the volume's turn comes.

## Estimating a repair

No component knew a volume's size. RocksDB estimates a key range's table bytes but not its blob bytes, so a volume's share of the blobs is
taken to be its share of the tables. The position of the resume key says nothing: photos are most of the bytes and one short key range.
In a rebuild that sent 783 MB in 59 s, the estimate after 5 s was 770 MB and 77 s, after 15 s 604 MB and 54 s, and after 30 s 396 MB and 37 s.
The time is high because a disk speeds up when others finish.

## Pull, not push

The syncing member asks for each piece. It knows what it has stored, it can change source at any point, and pacing is
a matter of when it asks. A timeout moves it to the next source; only a source's answer that its log is trimmed, or an
empty disk, starts a snapshot.
