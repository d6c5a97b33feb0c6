# U12: with one failure domain left, a pending write stops reads of its key and scans of its volume

Model-written. Found by the model that made the last copy readable: `known/last_domain_refuses_pending_key`.

**Cause.** A new owner served only its applied records. A member learns of a commit up to 500 ms late, so even writes in its own log counted as pending.

**Fix.** It also serves the writes in its unapplied entries, from memory. A volume logs only committed transactions, so they hold even if a recovery drops the entry.

**Test.** `L17KeyInAnUnappliedEntryIsNotReadFromTheAppliedRecords` now requires the new value instead of a refusal.

**Cost.** A second copy of those entries in memory.

**What remained.** A write that is only in a commit log, which lasts about 60 ms, still stops them. The script now kills the nodes within that time.

For a record in the log's uncommitted tail, no answer is safe. The last copy has the same state in two histories:

1. Every member synced the record, and it was acknowledged. The old value is then wrong.
2. Only the last copy received it. If that disk is then emptied and the others return, the record is gone, so the new value was wrong.

A record that the last copy knows to be committed [is now served](../decisions/last-failure-domain.md). The rest is a documented limit.
