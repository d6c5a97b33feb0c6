# WA32: an outvoted disk that is put back serves its altered record

Open. Model-written. Found by a model-written tester. No fix was built.

**Symptom.** A scrub outvoted a copy, and the operator replaced its directory, as the runbook says. After the rebuild, the old directory was put back. It rejoined under `HEALTH_OK`, and served the wrong record once the other site had failed.

**Cause,** by reading. A verdict names a disk's id, not its UUID, and ends with the rebuild. The returning data then counts as a former copy, and no scrub is due for up to a week.

**Likely fix.** Record the outvoted UUID with the verdict, and rebuild that volume's copy if it returns. A scrub at the return would only shorten the exposure.

**Test.** `tests/regression/outvoted_copy_answers.py --returned`, as a known issue.
