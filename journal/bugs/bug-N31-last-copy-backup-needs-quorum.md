# A backup of the last copy needs a controller quorum

Model-written. A model that tested durability found it on real processes. The fix of N29 caused it.

**How it shows.** One failure domain is left, and later the controllers lose their quorum. Partitioned scans and `backup create` fail.

**Cause.** They wait for the map's timestamp floor. The controller raised it in advance only with a `first_absent_version`, which no log reports if the survivor already owned every log.

**Fix.** Once a commit log has one failure domain, the owner of each volume that also has one reports its snapshot version as the required floor, without waiting for a scan.
Raising the floor to the nodes' reported clocks in the evicting revision was rejected: those reports can precede the last commit.

**Cost.** Usually one more map revision. A scan still fails if the quorum is lost before that revision.

**Test.** `SingleDomainTest.PartitionsOpenAfterTheControllersLoseTheirQuorum` fails without the fix.

**What remains.** A documented limit, which `SingleDomainTest.L17PartitionsWaitForAQuorumToStoreTheTimestampFloor` tests. Without a quorum, only the last disk could store the floor and the `first_absent_version`.
If that disk then failed, the others could commit a write below the backup's version (N29, U12), so the scan must be refused.
