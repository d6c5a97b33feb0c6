# Large writes to a stalled volume got other volumes' writes refused

Model-written. Found by a model that ran `CommitLogSpace` with admission control.

**Cause.** Commits that waited for a volume's credit kept their node's window and the cluster's turn. The map shows no such stall.

**Fix.** Heartbeats name the volumes whose logs have committed nothing for 0.5 s. A commit that needs one and has run for 300 ms releases its window and turn, and its latency is not sampled. While it waits, its node refuses further windowed commits for that volume, which bounds the released work.

**Rejected.** Sending such commits to the window of blocked requests. It has no turn, and one large write on a slow link also stalls its volume.

**Tests.** `CommitLogSpace` runs with admission control again.

**Cost.** Batch and large commits for a stalled volume get a busy reply instead of waiting. Their keys are always hashed once more.
