# WA31: an interrupted `--existing keep` leaves a reverted transaction uncertain

Model-written. Found by a model-written tester. It is open. No fix was built.

**Symptom.** A transaction deleted a record, and `restore --existing keep` wrote it again and was interrupted. After the rerun, the transaction's resend gets `failed_precondition`. After one run it would commit again. Nothing applies twice.

**Cause.** Only the first run knew which keys it had written. The rerun finds the record equal, and keeps the mark.

**Rejected.** Taking an equal record above the job's `begin_version` for the restore's. A client may have written it before the block reached its owner, and that client's resend would then apply twice. The map would need the version from which the keys were blocked.

**Test.** `tests/known_issues/interrupted_keep_refuses_resend.py`.
