Model-written.

# No quorum returned during a link cut, although all five controllers ran

- **Found** by a model that tested failover: after a restart of the witness and of `south-c1`, each waited for the other.
- **Cause:** each supervisor decided from the statuses that it received. The witness saw five members and let `south-c1` go first, which saw three and might not start.
- **Fix:** a witness without a quorum forwards the statuses, so all decide from the same evidence. The rules never assumed that etcd's network equals the supervisors'. Forwarded statuses count only for the start of a member, not for membership changes.
- **Rejected:** letting a member that may not start yield. It fails once a controller of each site has restarted.
- **Test:** `RestartTest.QuorumReturnsDuringALinkCutAfterTheWitnessAndOthersRestart`.
- **Cost:** the quorum takes about 12 s if the first members chosen are cut off from each other. It still waits for the link or for `confirm-restart` if three members have not applied an entry that another holds, because a rolled-back witness looks the same.
- **Expected failure:** `StartPolicyTest.RestartBesideThreeLaggingMembersIsExpectedToNeedAConfirmation`.
