# N27: a scan in an isolated site loses its snapshot in the other

Model-written. A model that tested the core found it. [Fixed](../decisions/long-scans.md) by a third attempt.

**Symptom.** A partitioned scan read pages from an isolated site for 75 s, and was aborted when it failed over.

**Cause.** The isolated node's lease renewals did not reach the serving site, and its pages gave the client no reason to leave.

**Failed attempt, undone.** A node refused later pages while its map had been unconfirmed for 16 to 48 s, and a client then failed over in time.
A model that tested the change showed that it also stops a scan when the witness and the other site are lost. Failing the last possible export is worse than restarting a scan.

**Second attempt, undone.** Nodes retained the snapshots whose leases were valid when a peer became unreachable, for up to 24 hours and 85% of the disk.
A model that tested it showed that one abandoned scan then took the room for a lost node's rebuild. Reduced redundancy is worse than restarting a scan.

**Not tried.** `Twinstore-Slow-Node` would refuse nothing, but the Python and TypeScript clients would have to leave their site for it.

**Test.** `IsolatedScanTest`.
