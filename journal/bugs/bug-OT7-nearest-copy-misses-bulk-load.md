# OT7: a nearest copy misses an acknowledged bulk load

Model-written. Found by a model-written tester of 0.3.0: 8 of 8 `nearestCopy` reads, 0.2 s after a bulk load, returned the old value, marked `mayBeStale`.

**Cause.** A copy searches its unapplied entries for the key's bytes, and a bulk load's entry is compressed.

**Fix.** A compressed entry counts as a write of every key, so the owner answers. Such reads cross the link while a volume is being loaded. `tests/regression/nearest_copy_misses_bulk_load.py` shows it.
