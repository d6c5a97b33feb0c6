Model-written.

# No quorum returned during a link cut, although all five controllers ran

- **Found** by a model that tested failover: after a restart of the witness and of `south-c1`, each waited for the other.
- **Cause:** each supervisor decided from the statuses that it received. The witness saw five members and let `south-c1` go first, which saw three and might not start.
- **Fix:** a witness without a quorum forwards the statuses, so all decide from the same evidence. The rules never assumed that etcd's network equals the supervisors'. Forwarded statuses count only for the start of a member, not for membership changes.
- **Rejected:** letting a member that may not start yield. It fails once a controller of each site has restarted.
- **Test:** `RestartTest.QuorumReturnsDuringALinkCutAfterTheWitnessAndOthersRestart`.
- **Cost:** the quorum takes about 12 s if the first members chosen are cut off from each other.
- **Later:** it also waited if three members had not applied an entry that a restarted leader held. They now [report their logs](bug-U11-rolled-back-leader-forks-map.md), and a vote is refused only if it could come from a member that has lost an entry.
- **Open:** a restarted witness waits for the link or for `confirm-restart` if it and one site lack an entry that the other site holds, because a rolled-back witness looks the same. [Blackouts during a change](../decisions/changing-controllers.md#blackouts-during-a-change) has the other cases.
