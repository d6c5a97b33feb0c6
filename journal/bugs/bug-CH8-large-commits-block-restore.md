# CH8: a restore could not finish if two large commits shared a name

Model-written. Found by a model-written tester.

**Symptom.** A commit with 10 MB of `returnValue` results was reverted, and its resend committed again. A restore of the first commit then failed at every run, and its keys stayed blocked.

**Cause.** The request for that cell had both commits with their results, and exceeded 16 MiB.

**Fix.** If a cell has several commits, the request has results only for the backup's commit, and only when that gets its final state. The cluster's commit is dropped by then.

**Limit.** If a restore leaves both commits partly in effect, the cell itself needs both results. That was not run.

**Test.** `tests/regression/large_commits_block_restore.py`.
