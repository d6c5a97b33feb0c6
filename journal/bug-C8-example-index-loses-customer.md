# `customer_index.py` drops a customer from the index

Model-written. Found by a model that tested the clients. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/applications/example-index-loses-customer.py`. No fix has been merged.

**Promise:** K13. This confirms a lead.

**Steps:** save John Smith as `c1042` in North and as `c1042` in South. Rename the South one. Search for Smith.

**Expected:** the North customer.

**Got:** nobody.

**Repeats:** 2 of 2. Control (different ids): found.

**Cause:** the customer's key holds the site, but the index key does not (`clients/python/customer_index.py:27`). `docs/data-modelling.md` shows the same key.
