# Resends after a restore

Replaced by [exactly-once.md](exactly-once.md).

## Problem

Add 100, back up, add 7, restore, and resend both. A new cluster applied the 100 twice, because backups held no outcomes. The same cluster answered `OUTCOME_COMMITTED` for the 7, because
its outcome outlived its write. Found by trying commit 0ede9cc as a new user would.

## Options

| Option | Why not |
|---|---|
| Delete the outcomes after the backup's time | An outcome does not name its keys, so a restore by prefix would let transactions outside the prefix apply twice. A transaction across the prefix's border has no true outcome at all. |
| Store the keys in each outcome | It costs every commit, for a rare event. |
| Refuse all commits to a range until 24 hours have passed | An outage after every restore. |
| **Record each restore in the cluster map, and judge at the resend** | Chosen. The resend brings the keys. Without a restore in the last day, a commit pays for one empty loop. |

A reverted transaction runs again under its id plus a run number, so the commit protocol did not change. Restores compose: a later backup can put a reverted transaction back, and a backup
of a restored cluster carries that cluster's restores. `trace_write` therefore follows a key's ancestry backwards instead of comparing with one timestamp.

## Format 2 backups

They have no outcomes, and ids are opaque, so another cluster cannot tell a resend from a new transaction. Guarding only the recently written keys would still refuse the busiest ledgers for a day.
The restore is refused while a resend is still promised to work, unless the operator states that none is pending. In their own cluster the outcomes exist, and the highest record version stands in for
the snapshot's, which format 2 lacks.
