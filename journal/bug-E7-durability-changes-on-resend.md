# Resends and lookups change the durability

Model-written. Found by a model that tested earlier suspicions. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/known/durability_changes_on_resend.py`. No fix has been merged.

**Promises:** G2, G11.

**Steps:** Kill North under writes. Resend and look up the last 200 `TWO_SITES` transactions.

**Got:** Some say `TWO_DISK_GROUPS` (51 and 11 in two runs), still after `HEALTH_OK`.

**Expected:** `TWO_SITES`.

**Repeated:** 3 of 3. Control: exit 0.

**Cause:** `src/transaction/commit_log.cc:72` computes it again for an inherited record.
