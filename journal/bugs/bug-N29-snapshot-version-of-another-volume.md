# A commit's version can be below an earlier snapshot's

Model-written. A model that checked the scan code found it in the simulator. It was not shown on real processes.

**How it shows.** A partitioned scan begins with one failure domain left. Before any further commit, every node loses power and the wall clocks step back. One scanned volume then stays down while another accepts a commit.
Its version is below the scan's `snapshotVersion`, although the scan lacks it. A reader of the changes after that version could miss it.

**Cause.** `OwnerSnapshotOpener` takes the highest timestamp that any scanned volume has logged, or a restore's `end_version`. Either can be that of a snapshot step, which is in no commit log. Only its own volume's next owner raises the clocks above it. Both cases failed in the simulator.

**Designs rejected, not tried.** Using only commits' timestamps puts the version below earlier snapshots and restores. Raising the clocks to each `end_version` covers one case, and lets an unchecked request move them. The version must be stored in the cluster map, because no log can be written.

**Fix.** The map has a timestamp floor, which every node's clock exceeds. Such a scan replies only once the floor covers its version, and its node asks for that in its reports.
The controller also raises the floor in the revision that makes a last copy scannable, so most scans do not wait.

**Cost.** One field in the map and in reports. A scan with a version above the floor waits for one map revision, and fails while the controllers have no quorum.

**Tests.** `SingleDomainTest.CommitAfterABlackoutFollowsAVersionThatAnotherVolumeLogged` fails without the fix. `PartitionsWaitForTheTimestampFloor` covers the request.
