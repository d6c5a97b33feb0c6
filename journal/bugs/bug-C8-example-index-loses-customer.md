# `customer_index.py` dropped a customer from the index

Model-written. Found by a model that tested the clients.

**How it showed.** Renaming South's `c1042` deleted the index record of North's `c1042`, who had the same name.

**Cause.** The customer's key held the site, but the index key did not.

**Fix.** The index key ends with the site, also in `docs/data-modelling.md`.

**Tests.** The test of the example in `test_search.py`.

**Cost.** An index that the former example wrote must be rebuilt.
