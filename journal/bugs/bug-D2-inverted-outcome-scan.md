# An inverted outcome scan disclosed records and crashed nodes

Model-written. Found by a model that tested the guards (`guards/outcome-scan-crash`).

**Symptom.** A `Scan` with `outcomeKeyspace` and a record key as `startKey`, from a token with a prefix, returned records outside the prefix or crashed the nodes that served it.

**Cause.** The plan had the range [`startKey`, U+0002), which is inverted, and kept its volumes. The scope check compares each end with the prefix, so it passed.
`RecordSnapshot::merge_page` then iterated from beyond its end.

**Fix.** `plan_scan` refuses such a `startKey`. Any other inverted range already had no volumes. `merge_page` also returns nothing for one; no test reaches that second guard.

**Test.** `ApiServiceTest.RefusesAnOutcomeScanThatStartsAmongRecords`. The reproduction passes on real processes.

**Cost.** None.
