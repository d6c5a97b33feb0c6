# E5: a link cut cleared REPLICA_MISMATCH

Model-written. A model that tested monitoring found it: `monitoring/link_cut_clears_replica_mismatch`.

**Cause.** The new epoch started a scrub of the remaining members, which agreed, and its result replaced the finding.

**Fix.** A volume with a finding is not scrubbed while it has stale copies.

**Test.** `FindingOutlastsTheAbsenceOfTheDifferingCopy`.

**Cost.** If the copy is replaced during a site outage, the finding stays until the volume has all its copies again.
