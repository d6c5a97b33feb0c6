# OT10: the restore of a key range waited for every volume

Model-written. Found by a model-written tester of the fixes for restores, which introduced it. It was never released.

**Symptom.** `backup restore --start --end` of a healthy keyspace printed nothing and never began while another keyspace's volume was unavailable.

**Cause.** The restore's marker takes its time from a snapshot of the restore's prefix. With only bounds, that prefix is empty, so the snapshot covered the whole cluster.

**Fix.** The snapshot covers the restore's range. It costs nothing.

**Test.** `regression.range_restore_ignores_other_volumes`, which times out without the fix.
