# A conflict satisfies its condition

Model-written. Found by a model that tested earlier suspicions. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/known/conflict_satisfies_condition.py`. No fix has been merged.

**Promises:** A3 (whose conditions admit it), G11.

**Steps:** Fail the condition "absent", delete the key, and resend. Or send first attempts while a 70 KB value is put and deleted.

**Got:** `CONDITION_FAILED` with a conflict of version 0: in every such resend, and in over half of those first attempts.

**Expected:** The version that failed the condition.

**Repeated:** 3 of 3. Control: exit 0.

**Cause:** `src/transaction/commit_coordinator.cc:33` stores only keys, and `src/transaction/read_coordinator.cc:53-58` reads them again.
