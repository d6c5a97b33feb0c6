# A prefix token uses up another token's transaction id

Model-written. Found by a model that tested earlier suspicions. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/known/prefix_token_takes_foreign_id.py`. No fix has been merged.

**Promises:** X5, G11.

**Steps:** Two tokens have disjoint prefixes in one keyspace. The first commits under the second's next id.

**Got:** The second's commit gets `already_exists`.

**Expected:** It commits.

**Repeated:** 3 of 3. Control: exit 0.

**Cause:** `src/transaction/outcome_location.cc:9-18`: ids are scoped by keyspace only.
