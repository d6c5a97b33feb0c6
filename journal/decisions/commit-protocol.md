# The commit protocol

Replaced by the [commit log](commit-log.md).

## Problem

A counter transaction writes about six records in different volumes. Two-phase commit with a logged decision takes two
mirroring rounds, each a link round trip plus a sync.

## Choice

An attempt is committed once all its prepares are (Sinfonia, parallel commits), so the reply takes one round. Every
vote, refusals included, is sent from applied state. Votes therefore need no lease, and stay true after a failover.

| Question | Options | Choice and reason |
|---|---|---|
| When are locks released? | When the decision is applied; when it arrives | When it arrives. The outcome is already fixed, and later prepares follow it in the log. The decision rides on the next entry, or goes after 100 ms. |
| Where do prepares live? | RocksDB rows; memory, saved with each checkpoint | Memory. A prepare lives for milliseconds and a checkpoint is written each second, so most never reach RocksDB. |
| Deadlock | Wait-die; ordered acquisition; wound-wait | Wound-wait. Wait-die aborts most waiters on a hot key, since they are younger than the holder. Ordered acquisition takes a round per volume. A prepared holder cannot be aborted locally, so the wound tells its coordinator to stop waiting elsewhere. |
| When is a decision forgotten? | Acknowledge and forget, two more messages per participant; watermarks | Watermarks, broadcast per node every 700 ms. |
| How is a failure stored? | A field in the abort; a second, single-volume attempt | A second attempt. It takes the transaction id's lock like any other, so races with a resend need no special case. |

The options were compared on paper.

## Wrong turns

- The first watermark was "the lowest timestamp of an undecided prepare". One unavailable volume leaves prepares stuck
  in many others, which would freeze their watermarks and make the whole cluster retain every decision for the length
  of the outage. The watermark is now the volume's latest timestamp plus the list of undecided attempts.
- Releasing locks early has a trap. A reader sees an add at version 30 before its decision is logged, and the owner
  fails. The new owner holds that add as prepared, and a new add runs beside it at timestamp 20. The value changes and
  the version stays 30, so a conditional put loses the add. Inherited adds are locked exclusively.
- Blind puts could commute like adds, the highest timestamp winning, which would remove the hot-key limit. But a put
  that starts after another was acknowledged can be prepared before that one's decision arrives, get the lower
  timestamp, and be lost. Puts stay exclusive, but are [pipelined](hot-keys.md).

## Wide transactions

Every prepare listed every participant, so a commit over n volumes sent, logged and retained n² ids: 16 million for 4,096 volumes. Beyond 12
participants, only the first now has the list, and the others ask it for the decision. Using that form always would be simpler, but an ordinary
orphan would then wait for one particular volume, although any other might know its decision.

Random seeds have at most six volumes, so 8,000 of them were run once with the limit set to 1, and passed. `make test` has two scripted tests.

## The durability in a reply

The audit saw 14 commits say `TWO_DISK_GROUPS` with both sites up. A reply that did not directly follow the commit (a resend, a hedge, an orphan's resolution) claimed two sites only if each had an
in-sync member. With one copy per site that is false after any member's failure, although the replacement takes every write at once. `DurabilityTest` reproduces it. The writes had reached
both sites, and the label understated.

Logging the durability with the prepare is not enough, because an entry can commit in a later epoch with another write set. Instead the map records whether any write set was within one site since
both were last in sync, and the owner remembers the last timestamp that it committed in one site. A new owner starts from the volume's latest timestamp, so until the other site has
caught up it can still understate. The simulator's check against overstating catches the removal of the map's flag at seed 2.

The three cases after a blackout were not reproduced. Besides this cause, a volume can really write in one site until the other site's disks have rejoined.
