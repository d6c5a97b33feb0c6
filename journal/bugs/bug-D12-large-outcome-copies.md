# One valid commit stopped the cluster, or blocked a takeover

Model-written. Found by a model that tested transactions and scans (`large_outcome_stops_cluster`, `oversized_barrier_reply_blocks_takeover`).

**Symptom.** A commit of 10,000 `returnValue` adds with long keys over 96 keyspaces was acknowledged, and almost no commit succeeded afterwards, even after a restart.
Over 8 keyspaces, and with a node killed just after it, those volumes never opened again.

**Cause.** The outcome holds the key of every result, 10 MB here, and every keyspace got a whole copy: in its decision, in each repetition of it, and in the reply to a takeover barrier.
The repetitions filled the peer queues, and the reply exceeded the 64 MiB of a peer message.

**Fix.**
- An outcome whose copies would repeat over 1 MiB is split: each keyspace stores its own results and the names of the others (`split_outcome.h`). A resend or lookup joins them.
  The log splits when it delivers, so the records that 0.2.0 left in a commit log are split too; no test opens such a log.
- A decision for a volume that has applied the record holds no outcome.
- A decision or vote with results is repeated only while its peer's queue is short.
- `bug-R3-record-charge.md` bounds the barrier's reply.

**Rejected.** Results without keys: `GetTransaction` has no request to take them from. A lower limit on results: 0.2.0 accepts these requests.

**Tests.** `LargeOutcomeTest`. Without the fix, `DecisionsHoldEachResultOnce` counts 124 MB, `BarrierRepliesHoldEachResultOnce` 134 MB, and `AppliedOutcomeIsNotSentAgainWhileItsRecordIsRetained` 31 MB in 3 s.
No test covers the check of the queue. Both reproductions pass on real processes.

**Cost.** `StoredOutcome` has a new field. The lookup of a split outcome needs the id's volume in every keyspace with results, and lacks the results of a keyspace that a restore left out.
