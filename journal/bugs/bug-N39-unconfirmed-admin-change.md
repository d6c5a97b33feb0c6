# N39: an admin change during an etcd election ended with an unknown outcome (fixed)

Model-written. Found by `api.test_continuous_backup`, which failed once on a loaded machine.

**Symptom.** `backup restore`, just after the cluster's start, exited with 3 and etcd's message "raft proposal dropped". Every admin change could fail in this way.
`keyspace add` in a loop beside `etcdctl move-leader` reproduces it.

**Cause.** An etcd leader drops proposals while it transfers leadership, which a controller requests if another one is better placed. The gateway reports HTTP 500 with gRPC code 2.
The controller treated every store error except a failed comparison as an unknown outcome, and a client never resends such a change, because changes are not idempotent.

**Fix.** A change is a conditional write of one map revision. After an ambiguous error, `MapWriter` withholds the reply until its map has that revision, and compares the hashes.
An equal hash is a success. Another hash proves that the write can never apply, so the reply is `unavailable`, which clients resend within their timeout.
An idle cluster commits no revision, so the writer proposes an empty one as a fence. After 10 s without a decision the outcome is unknown, as before.
A request that was never sent to etcd is refused at once.

**Options rejected.** This message does mean "not applied": `processInternalRaftRequestOnce` returns it from `Propose`, before the entry is appended. But matching its text would not cover timeouts and lost replies.
Resending the update itself would apply a change whose checks, such as the evidence of `accept-loss`, are seconds old.

**Cost.** One empty revision, which may abort a concurrent commit of a new leader once. Without a quorum, a change in flight fails after up to 10 s more.

**Tests.** `CommitOutcomeTest`, with and without a leadership transfer.
