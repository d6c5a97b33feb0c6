# `import` stalls on a busy record whose row it would only skip

Model-written. Found by a model that tested the clients. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/applications/import-starves-on-skipped-row.py`. No fix has been merged.

**Promises:** K19 (differing records are skipped), K18; a stall. No fault is needed.

**Steps:** import 40,000 new rows and one row for an existing ledger, without `--overwrite`. Counters add to that ledger, up to 2,000 times a second.

**Expected:** exit 2 and 40,000 rows, in about 1 s.

**Got:** after 20 s, 885 rows are missing and no message says why. Two runs without that bound took 37 s and over 120 s. At up to 1,600 adds a second it took 23 s; at 400, with 2,000 rows, there was no stall.

**Repeats:** 3 of 3. Control (the same adds to another ledger): 1.0 s, twice.

**Cause:** `src/client/importer.cc:180` makes every row's version a condition (`transaction.cc:57`), skipped rows included. Each add fails the batch, and the partition's later batches wait for it (`importer.cc:116`). Why one run outlasted the 60 s timeout was not examined.
