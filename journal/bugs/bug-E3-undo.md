Model-written.

# `backup undo` left wrong values and exited with 0

Found, in nine forms, by a model that tested backup and restore and one that tested earlier suspicions.

**Cause.** The undo inferred what had happened to a record from id prefixes and from its own memory, and subtracted without a condition.

**The rule** (`src/backup/undo_plan.h`). The job's writes to a record are reverted only if, from the first on, all writes in effect are the job's and none returned
its sum, or all are adds that returned none. Any other record is listed, unless it is known to hold nothing of the job. Every result comes from the history after the commit.

| Symptom | Stored fact that decides it now |
|---|---|
| Two concurrent undos subtracted twice. | Each undo writes one cell per keyspace, on the condition that it has read the history up to that cell's version (`undo_version`). |
| An application's id `restore-…` made a rerun subtract again. An add that a restore had reverted without a write was subtracted. | The restores in the cluster map. The exact form of an undo's id is reserved. |
| A sequence issued numbers twice. | `Change.returns_value`. For changes that 0.2.0 saved, the results in the outcomes. |
| Half of a job that spanned a gap was reverted. | The earlier periods' changes, and for the gap itself the outcomes in the next base. If the gap outlasts them, the undo is refused. |
| A wider undo wrote an undone add back. A put after an undo was `already_reverted`. | The scope in each undo's id; earlier values are computed without the undone writes. |
| An interrupted undo hid a put that it had damaged. A record that was created and deleted during the undo came back. | The order of the history, so every run lists `needs_check`. The feed is also read before each batch. |

**Failed attempts.** The model refuted two versions: one reverted a job's new write after a restore had brought back an undone one, and one took a backup for later than a restore of the same version.

**The last race.** A put that the feed had not shown when a batch committed, about the last 0.1 s, had the job's adds subtracted from it. With some thousand puts a second, a model-written script got 77 and 100 wrong records of 20,000.
A version condition on every subtraction would never succeed on a ledger that counters add to. So the first subtraction has one. If it fails and the longer history shows only adds, the second has none.

That left two cases, which no version shows: an overwrite among others' adds, and the creation and deletion of a record that the job had deleted. With 4,000 records of each kind, a model-written script got up to 73 and 126 wrong ones.
The undo now sends the version up to which it has read the feed, and [the owners know the later overwrites](../decisions/undo-overwrites.md). `needs_check` remains for a command or a node of 0.3.0.

**Tests.** `UndoPlanTest`, with a model of jobs, undos, restores, interruptions and expiry over 50,000 seeds (2,000,000 once); the undo tests and `ExpiryTest` in `tests/api/test_continuous_backup.py`; `UndoCommitTest`; `undo_damages_concurrent_put.py` and `undo_damages_write_among_adds.py` in `tests/regression/`.

**Cost.** A second pass over the job's keys, a third if others are adding to one, a feed read per batch, and more listed records. Undos in one keyspace take turns. The `undo` command of 0.2.0 is refused.
