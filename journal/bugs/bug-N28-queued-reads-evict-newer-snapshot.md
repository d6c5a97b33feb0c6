# N28: queued reads get a newer snapshot evicted

Model-written. A model that tested the fix of N16, which caused it, found it.

**Symptom.** With 64 continued scans and 45 batch scans queued on a hard disk, a counter's second page is aborted after 45 newer scans instead of 64.

**Cause.** `OwnerSnapshotSet` spared snapshots that were being read, and evicted a newer idle one instead.

**Fix.** A snapshot is evicted only if it is idle and 64 of its kind are newer. If there is none, the set grows.

**Cost.** A volume can hold more than 128 owner snapshots, by as many as have pending reads. New ones are still refused at 64 pending reads.

**Test.** `OwnerSnapshotEvictionTest.SnapshotOutlasts63NewerScansWhileOlderOnesAreBeingRead`.
