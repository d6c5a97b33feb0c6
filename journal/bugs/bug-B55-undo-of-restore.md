# B55: after an undo of a restore, a resend applied twice

Model-written. Found by a model that tested the operator's tools.

**Cause.** The undo reverted the restore's writes, but the restore history still counted the earlier transactions as reverted.

**Fix.** An undo whose prefix selects a restore's write is refused before it writes. Such a write has a generated restore id, or the id of a restore that the cluster lists. The transaction ids of 0.2.0 lack the restore's id, so they are recognized by their form and a version within a listed restore. A restore that is only summarized already makes resends fail.

**Same mistake.** The refusal prescribed `--after`, which only selected a base, so the undo was refused again. The job now starts after the restore's writes.

**Rejected.** Skipping a restore's writes within a job: an undo's id names its job by a prefix and two versions, so later undos would count them as reverted.

**Tests.** `test_undo_refuses_the_writes_of_a_restore` and `test_undo_refuses_the_writes_of_any_listed_restore_but_not_a_later_job`.

**Cost.** A job whose prefix also selects a restore's writes needs a longer prefix, or `--after` if it is later.
