# L17: a salvage committed a record that a snapshot had omitted

Model-written. A lead from a model's review, confirmed in the simulator but not on real processes.

**Symptom.** The last working disk lacks an unacknowledged commit, and serves a scan. It fails, the others return repaired, and `accept-loss` runs. The commit then took effect below the scan's version.

**Cause.** `accept-loss` cleared the commit log's history, and with it `first_absent_version`. The salvage applied every logged record.

**Fix.** The map keeps those configurations as `presalvage_configs`, and the salvage discards the same records as a recovery. None of them was acknowledged.

**Cost.** One field in the map.

**Test.** `SingleDomainTest.L17SalvageDiscardsARecordThatTheLastCopyLacked`.

`controller recover` had the same mistake: [P36](bug-P36-recover-drops-first-absent-version.md).
