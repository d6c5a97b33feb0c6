# Lessons: failure detection and controllers

Model-written, from the linked entries.

1. **A slow part does more harm than a dead one.** A dead site cost 0.4 s, and one with throttled disks failed 89 to 100% of both sites' commits. Disks were compared only with their equally slow neighbours.
   A suspension now needs harm to counters, blame, and a site that can serve alone. [Source](../decisions/sick-site.md#verdict)
2. **Readmit on evidence of keeping up.** Evicted disks returned on timers, straight into the commit path. A part on trial now takes real writes for which no commit waits. The absence of blame is not enough:
   a shortage of processors kept one trial going until the link's backlog was 2.3 s. [Source](../decisions/sick-site.md#open)
3. **A pause of the observer looks like a fault of the disk.** With up to 23% of the machines' time stolen, 162 working disks were evicted in 30 minutes. Nodes now report their own timers' lateness, which raises the limits.
   [Source](../decisions/failure-detection.md#pauses-of-a-machine). A write's stall also included the event loop's queue, until it was [timed on the disk's thread](../decisions/log-writes.md#a-busy-loop-looked-like-hung-disks).
4. **Evictions add load, which causes evictions.** With no fault injected, an overloaded machine had 30 revisions in 10 s and up to 300 disks evicted. The controller now waits longer when it sees a pattern that no single failure produces.
   [Source](../decisions/failure-detection.md#overload)
5. **Let a verdict expire if eviction stops its measurement.** A disk's mean latency changes only with syncs, and an evicted disk gets none, so it would never have returned. [Source](../decisions/failure-detection.md#disks)
6. **Scale the timeout to the evidence.** A whole site's silence, to both the witness and the other site, needs only 300 ms. Together with a shorter lease, that cut the median gap of three runs on 8 nodes from 0.59 to 0.46 s.
   At 200 ms, one retransmission would fail a site over. [Source](../decisions/failure-detection.md#a-whole-site)
7. **Raft assumes that no disk is rolled back, but replacing every restarted member is no cure.** Each replacement passes through four voters, and interrupted ones needed an operator in 2 of 30 runs.
   It is enough to make the member's memory irrelevant, and to check what the leader remembers of it. [Source](../decisions/etcd-restarts.md#crashes-no-longer-change-the-membership)
8. **Change the membership only on fresh evidence.** A leader counted a read from the last second as a quorum, and its removal of a member committed later: two live members of four, permanently.
   [Source](../decisions/etcd-restarts.md#what-the-tests-found)
9. **A running process is no vote.** Status called failover ready while a member was still a learner. A drill then destroyed the other site, and lost the quorum. [Source](../decisions/failure-detection.md#controllers)
