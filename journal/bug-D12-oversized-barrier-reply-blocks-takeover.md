# A barrier reply over 64 MiB keeps volumes closed after a node crash

Model-written. Found by a model that tested transactions and scans. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/transactions/oversized_barrier_reply_blocks_takeover.py`. No fix has been merged.

**Promises:** B8, F2, G4.

**Steps:** commit 10,000 `returnValue` adds (10 MB, within A8) over 8 keyspaces whose volumes share an owner and a successor. Kill that owner just after the acknowledgement.

**Got:** 35 s later those 8 volumes, and one unrelated volume of `state`, serve no read. 30 s after the node has returned, the 8 are still closed. Status shows `COUNTERS_NOT_SERVED`, and the log's owner logs "dropped a message".

**Expected:** every volume serves within 30 s.

**Repeated:** 3 of 3. Control (no `returnValue`): passes.

**Cause (by reading):** `CommitLog::answer_barrier` builds one message, with one copy of the outcome per keyspace (`commit_log.cc:178`): 90 MB here. The transport drops messages over `kMaxFrameBytes` (`peer_transport.cc:96`), so `TakeoverBarrier::tick` asks forever (`takeover_barrier.cc:50`), and the record is never released. Every volume of that barrier round waits. `commit_limits.h:23` assumes that the records fit in one message, but `estimate_record_bytes` counts the outcome once (`transaction_plan.cc:79`), and the plan's estimate (`:75`) omits it.

**Same mistake:** the repeated decisions (`commit_log.cc:101`) fill the same peer queue, which also drops smaller replies.
