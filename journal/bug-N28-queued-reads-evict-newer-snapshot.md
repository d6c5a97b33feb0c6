# N28: queued reads get a newer snapshot evicted

Model-written. A model that tested the fix of N16, which caused it, found it. Open, and not attempted.

**Symptom.** With 64 continued scans and 45 batch scans queued on a hard disk, a counter's second page is aborted after 45 newer scans instead of 64.

**Cause.** `OwnerSnapshotSet` spares snapshots that are being read, so it evicts a newer idle one. N16's fix stays, because its livelock was worse.

**Test.** `known/queued_reads_evict_newer_snapshot`, an expected failure.
