# One valid Commit stops the whole cluster, also after a restart

Model-written. Found by a model that tested transactions and scans. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/transactions/large_outcome_stops_cluster.py`. No fix has been merged.

**Promises:** A8, G17, F2, A2.

**Steps:** no fault. Add 96 keyspaces (the limit is 256). Send one 10 MB Commit with 10,000 `returnValue` adds spread over them, with 1,000-byte keys.

**Got:** it is acknowledged. Then almost no commit to `north`, `south` or `state` succeeds (3 of 168 in 46 s). Nodes are evicted in turn. After every process is killed and started: 0 of 168, "120 of 120 volumes are stopped". 72 keyspaces also stopped the cluster; 32 stalled it for about 3 s.

**Expected:** a commit or a refusal, and other keyspaces keep working.

**Repeated:** 3 of 3, on 2 nodes per site. Control (no `returnValue`): passes.

**Cause (by reading):** the 10 MB outcome is copied and serialized once per mutated keyspace (`commit_log.cc:101`), again every second (`:196-200`), and for every 300 ms query (`:110`). That blocks the event loop and fills the 64 MiB peer queues, which drop other messages (`peer_transport.cc:96`). The record is never released, and each new owner of the log repeats the delivery (`commit_log.cc:30-35`). `transaction_plan.cc:75-80` charges the outcome once, and not at all before the append.

**Same mistake:** `oversized_barrier_reply_blocks_takeover`, `lookup_of_large_outcome_fails`.
