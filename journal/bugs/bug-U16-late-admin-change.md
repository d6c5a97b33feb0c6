# U16: a late duplicate of an administrative change reverted a later one

Model-written. Found by seed 7005694, whose status stayed `HEALTH_DEGRADED`.

**Cause.** One `SetQuorumPinned` message was applied three times, the last 2.4 s after the operator had unpinned the quorum. The finding was `QUORUM_PINNED`; the rising revisions were routine.
The node sent each change once, but the transport may delay and repeat messages, and controllers applied whatever arrived. On TCP, a stalled connection delivers a change long after its timeout.

**Fix.** The ping that precedes each change returns a ticket, with the controller's process id and monotonic time. The change carries it, and the rest of its timeout.
Only that process accepts the change, once, and before the timeout. It drops any other silently, because a refusal could overtake the reply to the first copy and make the client resend.

**Rejected.** A table of call ids alone does not survive a change of the leader, and does not stop a late first copy. A deadline in wall time would depend on clocks.
A condition on the map revision would fail whenever a routine revision comes between.

**Cost.** No further message. A change that meets a new leader is refused and resent by the client, where it was relayed before.

**Remains.** A change that started in time can still commit in etcd after the timeout. It is conditional on the map revision, so it cannot follow a later change.

**Tests.** `DuplicatedChangeAppliesOnce` and `ChangeDoesNotStartAfterItsCallerHasTimedOut`.
