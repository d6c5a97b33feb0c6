# OT4: a first `nearestCopy` read, a function's limit, and the rejects file

Model-written. Found by model-written testers of 0.3.0.

| Symptom | Cause | Fix | Cost |
|---|---|---|---|
| A node's first `nearestCopy` read missed the write that it had just acknowledged. | It recorded its writes only after that read. | It always records them. | 512 KiB a node, and one hash per mutation on nodes that serve no such read. Transaction functions use these reads, so most nodes paid that already. |
| A function that updated what it read was limited to 4,999 records, and one that scanned 10,000 was refused. | The node limited the sum of conditions and mutations, and the clients counted scans as records. | Conditions on keys, range conditions and mutations have a limit each. | The largest request has twice the operations. A node of 0.3.0 still refuses it. |
| `import` refused its rejects file if a key ended in a space. | Such a CSV row needs a version, and an import without `--overwrite` drops those. | That row gets the version of the record that it conflicted with. | |
| `--rejects skipped.jsonl` held CSV, which `import` then refused. | The file had the input's format. | Its own name decides, unless `--format` is given. | |

**Tests.** `FirstCopyReadOfANodeHasItsOwnWrite`, `LimitsConditionsAndMutationsSeparately`, `test_rejects_file_has_the_format_of_its_own_name`, and in `tests/regression/` `nearest_copy_misses_own_write.py`, `function_read_limit_counts_writes.py` and `rejects_file_is_refused.py`.
