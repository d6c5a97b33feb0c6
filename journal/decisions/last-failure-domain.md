# Reads and feeds with one failure domain left

Model-written.

## Problem

With one failure domain left, no log commits. Three things then hid writes that had been acknowledged:

1. A new owner refused a key, and every scan, lookup and backup of its volume, if any commit log still held a write for it (U12).
2. An owner that kept its volume held the locks of its undecided attempts, because a log's new owner answers no query until it serves. This also blocked keys whose attempt had no record at all. It was found while reading for the first.
3. A feed's `completeVersion` advances through a logged command, so it stopped below the last commits, and a continuous backup lacked them (C44).

## The rule

A commit log's last copy divides the possible records in three:

| Records | Known | Treatment |
|---|---|---|
| Applied | Committed | Served. A new owner collects them once, and an owner that voted gets their decisions. |
| In unapplied entries | Nothing | Their keys and volumes wait. |
| Absent | Never committed, once the map has `first_absent_version` | Their attempts are aborted. |

For the middle group no answer is safe. The copy is the same in two histories: every member synced the record and it was acknowledged, or only this copy has it and will be destroyed before the others return.
Announcing each commit at once would shrink that group from about 60 ms of writes to a link's delay. It would add three messages and three acknowledgements to each commit at low load, and was rejected.

## The feed

A feed position is an index of the volume's log. The pending commits have none that lasts: a recovery may drop their entries, and log them again in another order.
So the position stays at the last applied entry. The owner sends all pending commits in one reply, and closes the volume at the map's timestamp floor, which every later commit exceeds.
The token remembers that timestamp, and readers skip the commits up to it when they appear in the log.

- **Dividing them into pages by timestamp was rejected.** Adds are logged out of timestamp order. If a recovery logged a skipped add after an unskipped one, the feed's last sum would be wrong.
- **Reusing the token's closed timestamp for the skip was rejected.** A bug that closed too early would then drop changes silently, instead of delivering them late.
- **Asking every log for each page was rejected.** That is 96,000 messages a page for 2,000 volumes and 48 logs. No record can appear once a whole volume is confirmed, so the owner remembers it.

The floor needs one revision of the map, as backups already did (N31). Without a quorum, only the last disk could store it. If that disk then failed, the others could commit below a version that a backup or feed had called complete.

## Tests

`LastDomainWriteTest` runs each case for a new owner and for one that stays. `LastDomainLoadTest` fails three of four disks among writes, restarts or replaces the last, and checks each change of the feed.
It passed 1,499 seeds, of which 20 are in the suite. Four planted bugs remove the new rules.
Once, on real processes, `backup follow` ran through the loss of a site and then of a node, 0.2 s after a commit. Its restore into another cluster had that commit.
No test covers a log that commits a further record of the volume after the owner has collected them, which makes the owner collect again.
