# Recovery: absent data, single survivors and salvage

Model-written. Three faults of commit 0ede9cc had one cause: the map could not tell data that is gone from data that is away.

## Disks that return after a start on empty mount points

A node formatted each empty mount point, and the controller moved `trusted_since_revision`. The intact disks then came back with
"another" UUID and were distrusted again, so every volume waited for good and named no disk.

| Option | Verdict |
|---|---|
| Format a directory only on an operator's command | Rejected: a replaced disk or a wiped site would no longer rebuild by itself. |
| Restore the old `trusted_since_revision` when the UUID returns | Wrong: the disk would vouch for writes that its substitute took meanwhile. `EarlierUuidIsNoEvidenceForWritesToItsSubstitute` replays this. |
| Keep a period of revisions, a write counter and an incarnation for each earlier UUID | Chosen. It also covers the formatted directory below the mount point, which returns at the next blackout. |

Stale copies used to lose their `last_full_epoch` at a reset. They now keep it, and it counts only while the disk holds the data of that time.

## Single survivor

Recovery trusted one reopened member when the others were failed or reset. Failed disks return, and so do unmounted ones, so a slightly
rolled-back survivor could drop acknowledged writes that still existed. Now only `disk declare-lost` ends the wait.

The alternative kept automatic recovery when the other member had returned damaged or rolled back, since that data cannot return. It was rejected
because a noticed rollback makes an unnoticed one beside it likely: both follow from one restored image or one lying cache.
The cost is an operator's command when a write set of two loses one member's data while the other restarts.

Five scripted tests assumed the automatic path. Four now declare the loss. `C3b` recovers from three reopened members, so that no command delays it.
Seeds have an operator that acts only in this situation, and the injector no longer avoids rollbacks while other disks are failed.
1,200 seeds passed with both changes.

## Salvage

`accept-loss` cut the log at its first gap. A returning site takes live writes before it closes its gap, so that discarded writes
acknowledged as two-site.

| Option | Verdict |
|---|---|
| Export the entries behind the gap | Leaves transactions half applied until somebody replays them, and replayed adds would miss those in the gap. |
| Fill the gap with empty entries | Gives one (epoch, index) two payloads. |
| Log the entries again in the new epoch | After a crash halfway the originals are outside the lineage and can be trimmed. |
| Move the base over each gap and apply the rest | Chosen. Entries carry sums, so every key written after the gap gets its true value. Progress is the ordinary checkpoint. |

A first design pruned the lineage so that no other copy could join real entries to the salvaged history. That needs the log's metadata and the
cells' header to change atomically. Ending the salvage at a position that no log holds has the same effect without it.

The first version passed on real clusters, but `SalvageTest`, which also cuts North's power during the salvage, found four defects in 400 seeds:

| Defect | Fix |
|---|---|
| The lost period was known only to the assembling disk, and was not reported if another member became the owner first. | The lineage carries it. |
| The controller guessed which copy held the unfinished snapshot, and was wrong when members had joined in another order. | The salvage reads every copy's. |
| An ordinary recovery that could never finish replaced that snapshot with a sibling's base, which was one entry ahead. | A copy with an unfinished snapshot fetches only if the copies add up. The salvage merges such a base instead of installing it. |
| The set of attempts prepared before a gap was in memory, so after a restart their adds counted twice. | They are marked in the checkpoint. |

## Records that no entry holds

A commit log's unreleased record was logged in the gap, after it, or never. The salvage applied it at the gap if it had voted before, which is wrong for the third kind:
later adds carry sums without its delta, and an unfinished snapshot has its keys' earlier values. So a put could be lost as well as an add.
Reading for this found a second loss: an unfinished snapshot of a commit log is all state and no cells, and the salvage read only cells.

| Option | Verdict |
|---|---|
| Adds of a new epoch wait for undecided ones | Two adds of the old epoch still overtake each other, and one blocked log would stall a hot key. |
| Each sum lists the adds that it overtook | Linear in a hot key's undecided adds, on the commit path. Does nothing for snapshots. |
| The commit log records each volume's report | A lost report then doubles the add. |
| The lineage lists the undecided attempts | A new owner does not know them yet when its epoch starts. |
| **The salvage asks for the state at the gap's end** | Chosen. It lists exactly the records that the lost entries applied. |

A joining member's stream starts after the owner's commit index, so the epoch-start entry holds the applied records at that index, about 25 bytes per commit log. A snapshot has its own checkpoint.
A snapshot that lies beyond a second gap is left for that gap. The vote's epoch remains the rule for a copy that received the entries before an epoch start and not the start itself.

## `controller recover` in detail

This describes release 0.3.0. It stood in `docs/controllers.md`, which keeps only what an operator acts on.

The controller reads the map from a copy of its member's data, or from a running node if that has a later one or the data is
damaged. It then creates a new etcd cluster, of a new *generation*, and shows `recovering`. The other
survivors join, and a pin ends. Until a third controller has joined, the quorum needs both of the site's controllers.
Map revisions and volume epochs jump to 16 digits, so that none of the lost controllers' is used again.

Each node keeps a *map outline* in its `state` file and on each of its disks: the cluster's nodes, disks, keyspaces, tokens, restores, scrub verdicts and the periods that `accept-loss` stated,
which unacknowledged commits must be discarded, and which disks were replaced or declared lost. A node that returns while the volumes wait restores what
the recovered map lacks (event `LOST_CHANGES_RECOVERED`), and the volumes then wait for the added and replaced disks too. `keyspace add`, `node add` and
`disk add` are refused during the wait. Other changes, such as drains, removals and changes of the controllers, have to be repeated.
The event names the tokens that it revokes. If no admin token would remain, the valid ones stay, and it names those too.

A site that the lost revisions declared lost as a whole may be the one that has recovered. Its disks are fenced again when the wait ends, and must then be emptied.
Until then, the volumes wait again for each other disk that stops.
The site stays in use if a volume would lose writes or take none without it. The same event says which.
