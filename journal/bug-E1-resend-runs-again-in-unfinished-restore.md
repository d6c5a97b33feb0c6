# In a new cluster, a resend within an unfinished restore runs a second time

Model-written. Found by a model that tested backup and restore. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/backup/resend_runs_again_in_unfinished_restore.py`. No fix has been merged.

**Promises:** R9, R7, G15. The resend arrives while writers should be stopped, which is the case that R9 covers.

**Steps:** `office17-1` takes 5001 from a sequence; `backup create`. Restore into a new cluster, and kill the restore once `ListRestores` shows it. Resend `office17-1`. Run the restore again.

**Got:** the resend commits and returns **1**. The rerun exits 2 ("1 records differ") instead of continuing. **Expected:** `failed_precondition`, or 5001.

**Repeats:** 3 of 3. Control (the restore finishes): 5001.

**Cause:** `src/node/restore_guard.cc:54-56` judges a request only if it finds a stored outcome. Outcomes are copied after `BeginRestore` (`src/client/backup_restore.cc:172-178`), so until a transaction's has arrived, its resend passes as new. The window is the copying of a whole day's outcomes.
