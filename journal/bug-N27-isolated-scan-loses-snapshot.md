# N27: a scan in an isolated site loses its snapshot in the other

Model-written. A model that tested the core found it.

**Symptom.** A partitioned scan read pages from an isolated site for 75 s, and was aborted when it failed over.

**Cause.** The isolated node's lease renewals did not reach the serving site, and its pages gave the client no reason to leave.

**Failed attempt, undone.** A node refused later pages while its map had been unconfirmed for 16 to 48 s, and a client then failed over in time.
A model that tested the change showed that it also stops a scan when the witness and the other site are lost. Failing the last possible export is worse than restarting a scan.

**Fix.** A node retains the snapshots whose leases were valid when another node became unreachable, until 65 s after it is reachable again. They refuse no other scan.

**Cost.** A node cannot tell an isolated peer from a lost one. A scan that is abandoned at such a fault therefore keeps overwritten data on disk.

**Bounds.** For that reason, retention ends after 24 hours, when the disk is over 85% full, or beyond 128 retained snapshots of a volume. The scan is then aborted as before.

**Tests.** `ScanFailoverTest.ScanInAnIsolatedSiteKeepsItsSnapshotInTheOther` and `RetainedSnapshotTest`. The bounds on time and count have no test.
