# A commit's version can be below an earlier snapshot's

Model-written. A model that checked the scan code found it in the simulator. Open; not shown on real processes, and no fix was attempted.

**How it shows.** A partitioned scan begins with one failure domain left. Before any further commit, every node loses power and the wall clocks step back. One scanned volume then stays down while another accepts a commit.
Its version is below the scan's `snapshotVersion`, although the scan lacks it. A reader of the changes after that version could miss it.

**Cause.** `OwnerSnapshotOpener` takes the highest timestamp that any scanned volume has logged, or a restore's `end_version`. Either can be that of a snapshot step, which is in no commit log. Only its own volume's next owner raises the clocks above it. Both cases failed in the simulator.

**Designs rejected, not tried.** Using only commits' timestamps puts the version below earlier snapshots and restores. Raising the clocks to each `end_version` covers one case, and lets an unchecked request move them. The version must be stored in the cluster map, because no log can be written.

**Test.** `SingleDomainTest.CommitAfterABlackoutFollowsAVersionThatAnotherVolumeLogged`, a strict expected failure.
