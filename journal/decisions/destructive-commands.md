# Destructive commands, and deletions on missing evidence

Model-written. [LD6](../bugs/bug-LD6-rollback-of-one-machine.md) and [LD7](../bugs/bug-LD7-destructive-commands-use-old-evidence.md) had one mistake in common: silence counted as evidence.
A disk that had not been evicted counted as working, a disk that had not reported as empty, and a copy that had not answered a recovery as outdated.

## Evidence that is newer than a command

| Option | Verdict |
|---|---|
| Wait one suspicion timeout | The setting reaches 10 s, the command's whole timeout, and a hung disk is detected by other rules. |
| Require a report that arrives after the call | A queued report outlives its sender. |
| Have the nodes echo a nonce | Exact, but nodes of 0.3.0 would not, so the commands would fail during an upgrade. |
| **Commit an empty revision, and require reports that show it** | Chosen. No delay can forge it, every release reports its revision, and it proves the controller's quorum for dry runs too. |

A running node does not prove its disk, so the report must also show an operation that started after the call (`evidence_age_us`). That bound uses the report's time of arrival, and so errs by its time in transit.
The command waits for all working disks, or for 1.5 s and two heartbeat intervals. The rest count as down, except that `declare-lost` refuses them. One function, `discard_earlier_evidence()`, edits the view, so no command has a check of its own.
A failure after a disk's confirmation is a failure after the command.

## A copy with acknowledged entries outside the history

| Option | Verdict |
|---|---|
| Require reopened members in both sites | It would prevent the loss, but after every blackout each volume would wait for both sites or for `declare-lost`. A site that returns alone could serve no office, which is the failure that the system exists for. |
| Keep every copy with any entry outside the history | Each blackout under load leaves such entries, unacknowledged. |
| Make each commit index durable on the members | One more log write for every volume that becomes idle, on the commit path's disks. |
| Keep the single copy | It needs a new state in placement, a command to discard it, and room for a second copy of most volumes. A controller of 0.3.0 would choose the disk again. |
| **Close the whole disk** | Chosen. The other copies on it are from the same moment, including those that cannot prove it. A refused disk, its finding and its replacement exist already, in 0.3.0 too. |

The cost is that the site stays out of service until an operator chooses a history.

## Deletions and fences

| Where | Decided by | Verdict |
|---|---|---|
| `disk replace` | No eviction of the other copies; no reported former copy | Was wrong. Passes the barrier. |
| `disk`, `node` and `machine remove` | The same for former copies | Was wrong. Passes the barrier. |
| `declare-lost` | The disk's silence, and the operator | The operator's statement is the evidence. The prediction used old reports, and omitted disks that never reported a former copy; both are fixed. |
| `accept-loss` | No reported copy | Was wrong. Every disk must report after the command, or be declared lost. Unmounted earlier data of a working disk is named, not awaited, unless the map has recorded a copy there. |
| Its salvage of commit logs | No listed copy may return | Sound. An unlisted copy of a commit log holds released records, and must not be used. |
| `plan_deferred_fences()` | A lost `declare-lost`, and the view | Not changed. It fences only if every volume is recoverable without those disks, by reports that may be a suspicion timeout old. It repeats an operator's decision for that site. |
| `record_progress()` drops a stale copy | In-sync members in two failure domains, by old reports | Sound, because it deletes nothing. The node decides that. |
| A node deletes an unlisted copy | A member's heartbeat | A copy on a disk in service needed no evidence after the decision, and none was compared with the history. Both are fixed. |
| A node deletes an unlisted copy of a commit log | The map alone | Sound. The map drops it only after an activation in two failure domains, and its records must not apply again. |
| A returning member drops entries | The recovery did not wait for it | Was wrong for committed entries. `HistoryCheck`. |
| `shed_copy()`, and copies out of space | The view | They become stale copies, and take the path above. |
| `reset_disk()` forgets a period | A lower write counter, or over 16 periods | Positive evidence. It deletes no data, and keeps the periods that a volume needs. |
| Eviction of a disk, node or site | Silence | Fences an epoch, and deletes nothing: the copies stay as stale ones. See K1. |

`RepeatedCommandTest` runs each command twice in sequence, twice at once, and with the active controller's power cut during the wait and before the reply. The map's fences, removals and salvages change exactly once.
A `replace` after the new disk has opened is a new command, and fences that disk if the check allows it.

## K1: an evicted site, and then the other one destroyed

No design that resumes after a site's loss can prevent this. Take two runs that North and the witness cannot tell apart: in one South is destroyed, and in the other it is only silent.
In the first, North must acknowledge writes within 30 s, and can store them only in North; the witness holds no data. So it does the same in the second. If North is then destroyed before South has fetched them, they exist nowhere.
The brief defines exactly these writes as saved, "two disk groups within one site when the other site is down", and their replies say `TWO_DISK_GROUPS`. The 126 commits of the [check](../measurements/promise-check-61338ab.md) were all of that kind; none of 14,696 `TWO_SITES` replies was lost.

If the eviction was still being committed, North may have acknowledged nothing alone. South cannot know that either: the map has the eviction, and whether North applied it and committed is recorded only in North.
A further revision that permits single-site writes only moves the same doubt to that revision, and adds its round trip to each failover. So the volumes wait instead of serving what may be old, and `accept-loss` then restores every `TWO_SITES` write.
Only a third site with data would remove the case.
