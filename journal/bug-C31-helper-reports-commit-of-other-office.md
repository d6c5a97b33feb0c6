# C31: helper reports commit of other office

Model-written. Found by a model that tested restores and transaction ids.

**Open.** No fix has been attempted. Its expected failure is `tests/known_issues/known/helper_reports_commit_of_other_office.py`.

**Severity:** wrong answer. No fault. New in 85cd96f (by reading).

**Promise:** K5; deployment.md: "offices with their own prefixes cannot take each other's ids".

**Shown:** offices a and b may write `north/stock/` and their own prefix. a takes the last plate as `order-17`. b's first `order-17` raises "out of stock", and gets `already_exists`: "an earlier run committed".
b has no write, and the same call commits after a delivery. `GetTransaction` by b with the shared key also says `COMMITTED`, which deployment.md may allow.

**Cause:** src/node/restore_guard.cc:58 counts any token that could write the keys read.
