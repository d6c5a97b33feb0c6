# Finding the copies that 0.3.0 forked wrongly

Model-written.

**Problem.** [LD2](../bugs/bug-LD2-damaged-log-reforks-child.md) leaves a copy of a split's child that has the parent's cells, at a position that the child's lineage accepts. Nothing in its header or log shows that.
The weekly scrub finds it late, and votes by majority: rebuilds spread the copy, so it can tie with the right ones, outvote them, or be the only kind left.

**Evidence.** A right copy has no foreign record once its purge has finished. A wrong one has the parent's, which no purge of the child names. That is proof from the copy's own cells, and needs no majority.

| Option | Verdict |
|---|---|
| An early scrub, by majority | Rejected. It cannot decide 2 against 2, decides 3 against 1 wrongly, and passes 4 against 0. |
| Each copy reads its first page when it opens | Rejected. It misses a small share of foreign records, and needs a second path from a member to the map. |
| A mark in each header that 0.3.0 drops | Rejected. It is exact, but a snapshot's chunks come from several sources, so the mark would travel with every chunk and acknowledgement. |
| Chosen: the scrub's digest also reports foreign records | The verdict, its lease and the mark in the map exist already. |

**When.** A child is due until a result has `fork_check_revision`, and again if a member's disk was reset since, or a member was absent. So the rule needs no knowledge of releases, and also covers a rollback to 0.3.0 and back.
A node of 0.3.0 omits the answer, and the owner then tries again every 20 s. No feature level is involved.

**Result.**

| Copies with foreign records | Action |
|---|---|
| Some | They have no vote, and are outvoted. A right copy votes even if an earlier majority had outvoted it. The controller makes each a syncing member; its node marks the base unusable, and keeps it until a snapshot has replaced it. |
| All | No copy has the lost keys, so the cluster cannot name them. Status and an event name the volume, and the runbook finds the records with a backup. |

Other mismatches are still left to an operator, because a vote proves less. The all-copies case is a notice: nothing could ever clear a critical finding, since the foreign records stay after the operator's restore.

**Not found.** A wrong copy is judged only by majority if the parent had no record, or if it owned the child during a later split, whose purge removed the evidence. If it has also spread to every copy, only a backup shows it.
Writes that were computed from a wrong owner's answers stay.

**Cost.** One more scrub of each child, at the lowest priority and 16 MB/s, after the upgrade and after each later split.

**Tests.** `tests/upgrade/misforked.tar.xz` is a cluster in which the programs of 0.3.0 forked three children wrongly and spread them to one, two and four copies. `test_misforked_copies.py` starts this build on it:
it rebuilds two volumes and names the third, in about 10 s with the restore. `ForkCheckTest` has 0 to 4 wrong copies in the simulator, and every seed treats a finding as a violation.
