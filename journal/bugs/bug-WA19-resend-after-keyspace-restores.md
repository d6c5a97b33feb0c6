# WA19: a resend is told that a restore reverted a write that is present

Model-written. Found by a model-written tester. It is open, and 0.3.0 has it too. No fix was attempted.

**Symptom.** A transaction without an outcome key wrote to two keyspaces. A new cluster restores the first, adds the second, and restores that. The resend fails with `failed_precondition`, although both writes are in effect. Nothing applies twice. A further restore does not repair it.

**Cause,** by reading. The first restore skips the commit's cell in the missing keyspace. The second creates that cell from `revert_commit()`, which marks every key outside its range as reverted, whatever the first cell says.

**Likely fix.** A new cell takes the states outside the range from the commit's existing cells.

**Test.** `tests/known_issues/resend_after_keyspace_restores_is_refused.py`.
