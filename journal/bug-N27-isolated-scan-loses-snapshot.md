# N27: a scan in an isolated site loses its snapshot in the other

Model-written. A model that tested the core found it.

**Symptom.** A partitioned scan read pages from an isolated site for 75 s, and was aborted when it failed over.

**Cause.** The isolated node's lease renewals did not reach the serving site, and its pages gave the client no reason to leave.

**Fix.** A node refuses later pages while its map has been unconfirmed for 16 to 48 s, so the client fails over before the snapshot expires.
It serves them again afterwards, so that a backup can finish when nothing else serves.

**Rejected.** `Twinstore-Slow-Node` would refuse nothing, but the Python and TypeScript clients then stay in the same site.

**Cost.** A scan that can reach only the isolated site is refused for those 32 s. One that asks for no page in them can still be aborted.

**Test.** `ScanFailoverTest.ScanInAnIsolatedSiteKeepsItsSnapshotInTheOther`, which failed without the fix.
On real processes, the finder's script passes once its client fails over on `unavailable`.

**Remains.** The unchanged script stays with the isolated node for 75 s despite the refusals, and is still aborted.
