Model-written.

# A rolled-back leader forked the map during a link cut

- **Found** by reading the start policy, while looking for the cause of [a stuck change of the voters](../decisions/changing-controllers.md#blackouts-during-a-change).
- **Cause:** a running member reported only its applied index. The leading witness committed an entry with South, stopped before South had learned of the commit,
  and was restored to an image from just before it. All five then looked equal, and North could win with the witness's vote. On the model of etcd, 31 of 40 seeds of this schedule forked, and none does now.
- **Fix:** once its leader has stopped and nobody has a quorum, a running member reads its write-ahead log and reports the end of it. etcd's status has no last index.
- **Rejected:** reporting it always. A deposed leader in North often has an uncommitted entry, and a witness that returned during the cut would wait for it. A leader that still runs has applied what it committed.
- **Rejected:** stopping the running members to read their logs. Each restart of the witness during a link cut would risk the 10 s stall.
- **Tests:** `OneWitnessTest.RolledBackLeaderDoesNotResumeWithoutAnEntryThatNoOtherMemberApplied`, and the two beside it, which must resume.
- **Cost:** one blocking read of the log whenever a controller appears, disappears or restarts in that state. A leader that crashes after it has sent an entry to one site, and before its own sync, looks rolled back, and waits for the link or for a confirmation.

## An outdated voter completed an earlier quorum

- **Found** by a model-written review of that change, before any release. The change let a voter from before the last voter record resume if it could not be elected.
- **Cause:** it could still vote. Two members were removed while cut off, and kept running. A third was rolled back to before their removal, and the three elected a leader among the earlier five.
- **Fix:** such a voter resumes only if every controller is present, and no other running member is behind the record. In 306 seeds of blackouts, four needed a confirmation both before and after.
- **Tests:** `OneWitnessTest.RolledBackVoterDoesNotResumeBeside*`. Both schedules forked the map without the fix.

## An absent member completed a stale quorum

- **Found** by the same review, in 1 of 1,200 random schedules with a rollback and cuts between single pairs of controllers. 5786da36 has it too.
- **Cause:** the policy counted only present members as stale voters. A rolled-back member resumed beside one lagging member, while a second was unreachable. When the cuts changed, the three elected a leader.
- **Fix:** a stale member counts absent voters as stale too, except as many as must hold the entry for it to be committed. 10,067 such schedules then had no fork. Of 800 seeds of the random tests, the same number needed a confirmation as before.
- **Rejected:** counting every absent voter. One latest log, three lagging ones and an absent member would then need a confirmation.
- **Test:** `OneWitnessTest.RolledBackMemberDoesNotResumeBesideALaggingMemberAndAnAbsentOne`.
- **Cost:** with one controller absent and the two latest logs cut off from each other, the second lagging member waits for the network or a confirmation.
- **Not covered,** on paper: three members whose controllers never restarted still resume without this check, while an absent, rolled-back member may have resumed just before the cuts changed.
