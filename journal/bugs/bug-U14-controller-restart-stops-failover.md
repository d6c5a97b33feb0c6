# A controller's restart during a site outage ends failover

Model-written. Found by a model that tested earlier suspicions. Line numbers are those of commit d791b1c.

**Fixed by [three witnesses](../decisions/changing-controllers.md); open with one.** Its expected failure is `tests/known_issues/known/controller_restart_stops_failover.py`.

**Promises:** B8, B11 (F22 admits it).

**Steps:** North loses power. Restart `south-c1`. Fail one of South's four disks.

**Got:** No commit for 35 s; `NO_CONTROLLER_QUORUM`.

**Expected:** Failover within South.

**Repeated:** 3 of 3. Control: exit 0.

**Cause:** `src/controller/etcd/start_policy.cc:95-96`.

**No safe fix was found.** The restarted member completes a bare majority. It may have committed a revision with the two absent members, unseen by the other two, and then have been restored from an image. The three would then fork the map, and both sites could serve. `RestartTest.RolledBackMemberDoesNotResumeWithAWitnessThatMissedItsCommits` and `RolledBackWitnessDoesNotResumeWithTheFormerWinner` build that history. These sources of evidence were considered, by reasoning only:

- *The other two stayed in a quorum with it.* That ends when it stops answering, and they cannot tell a stopped member from one that is cut off from them and reaches the other site.
- *A marker outside its data, such as the inode or the boot id.* A killed process cannot record its last index there, and a file system snapshot keeps the inode.
- *The nodes' revisions.* Only the absent site's nodes need have received the revision.

A fourth voter outside the lost site would suffice, which is another topology. Until then the operator supplies the missing fact with `controller confirm-restart`.
