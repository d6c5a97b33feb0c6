# B31: parallel restores refuse resends

Model-written. Found by a model that tested restores and transaction ids.

**Open.** No fix has been attempted. Its expected failure is `tests/known_issues/known/parallel_restores_refuse_resends.py`.

**Severity:** wrong refusal. No fault, rollback or expiry. New in b277adf (by reading).

**Promise:** R8; continuous-backup.md#limits: "Restores of disjoint prefixes can run on several machines at once."

**Shown:** six prefixes of one backup are restored into a new cluster at once. All exit 0 with the right records, and 6 of 6 resends get `failed_precondition`. Restoring the whole backup again does not clear it.

**Cause (read):** `restore_outcomes` opens its snapshot of the stored outcomes (src/client/restore_session.cc:105) before it lists the restores (:109). Another restore of that backup
may store its outcomes after the snapshot and still count in `stored_backups_`. src/common/outcome_merger.cc:93 then marks each outcome with the backup that brought it, up to `UINT64_MAX`, so later backups are covered too.
Swapping the calls would widen the race under "Remaining" in the B28 journal. A backup that brings an outcome should never be marked for it.
