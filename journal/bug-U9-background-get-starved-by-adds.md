# Batch and report reads of a busy ledger time out on a healthy cluster

Model-written. Found by a model that tested transactions and scans. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/transactions/background_get_starved_by_adds.py`. No fix has been merged.

**Promise:** B9 (busy refusal, never a timeout).

**Steps:** no fault. Counters add to one record 1,500 times a second, as data-modelling.md recommends. Get that record at batch or report priority. The link's round trip is 10 ms.

**Got:** after 2.7 s, `unavailable`: "volume 55 did not answer the read before the deadline". Counter Gets take about 30 ms, and status is `HEALTH_OK`.

**Expected:** the record, or `resource_exhausted`.

**Repeated:** 2 of 2 at 10 ms; 2 of 3 at 5 ms; also seen at 2 ms with 2,000 adds/s. Control (adds to another record): passes.

**Cause:** `can_grant` ignores waiters of a higher rank (`lock_table.cc:39`), so counter adds keep joining the holders (`:43`), and the read never finds the key free. `can_follow_holders` (`:54-61`) prevents this starvation for overwrites only.

**Same mistake (by reading):** a batch Commit that puts, deletes or has a condition on that record never gets its lock.
