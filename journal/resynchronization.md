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

## Pull, not push

The syncing member asks for each piece. It knows what it has stored, it can change source at any point, and pacing is
a matter of when it asks. A timeout moves it to the next source; only a source's answer that its log is trimmed, or an
empty disk, starts a snapshot.
