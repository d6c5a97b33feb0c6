Model-written.

# No quorum returned during a link cut, although all five controllers ran

- **Found** by a model that tested failover: after a restart of the witness and of `south-c1`, each waited for the other.
- **Cause:** each supervisor decided from the statuses that it received. The witness saw five members and let `south-c1` go first, which saw three and might not start.
- **Fix:** a witness without a quorum forwards the statuses, so all decide from the same evidence. The rules never assumed that etcd's network equals the supervisors'. Forwarded statuses count only for the start of a member, not for membership changes. A member whose log is the latest and ends in the current term also no longer waits for running members that have not applied its last entry.
- **Rejected:** letting a member that may not start yield. It fails once a controller of each site has restarted.
- **Tests:** `RestartTest.QuorumReturnsDuringALinkCutAfterTheWitnessAndOthersRestart`, `StartPolicy.FormerLeaderResumesWithEntriesOfTheCurrentTermOnly`.
- **Cost:** the quorum takes about 12 s if the first members chosen are cut off from each other. It still waits if three members lack an entry, because a rolled-back witness looks the same.
