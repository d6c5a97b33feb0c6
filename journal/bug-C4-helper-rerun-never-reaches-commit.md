# Reruns of a committed helper id say `aborted`, on an idle cluster

Model-written. Found by a model that tested the clients. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/applications/helper-rerun-never-reaches-commit.py`. No fix has been merged.

**Promise:** K5. No fault is needed.

**Steps:** the helper reads a busy record and has 80 conflicts, over several runs of one id, before it commits. The script causes each conflict from a second client. New clients then rerun the id with equal mutations, while nobody writes.

**Expected:** that commit.

**Got:** `aborted: a condition failed in each of 48 rounds`, with `is_outcome_unknown` false (5 reruns), or a timeout (1). The fee is recorded, but an application that restarts cannot learn it, and would use a new id.

**Repeats:** 2 of 2 runs, 3 reruns each, in Python. Control (3 conflicts): the commit.

**Cause:** a new client starts at `ID.1` and takes each stored failure for a new conflict, so it sleeps up to 128 ms (`clients/python/twinstore/client.py:192-197`). About 48 rounds use up the 3 s. Only the round cache of the same client keeps that progress.

**Elsewhere (by reading):** `clients/typescript/src/client.ts:173`, `src/client/transaction.cc:78,104`.
