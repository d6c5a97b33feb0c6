# S28: a finished scan delays the return of space by 60 s

Model-written. Found by a model that tested the core. Not fixed, and not attempted.

**Symptom.** After a paged batch scan has ended, 100 MB that are deleted in another keyspace return after about 60 s instead of 3 s, in 3 of 3 runs.

**Cause, from reading.** `kFinalSnapshotLease` keeps the snapshot so that a lost last page can be requested again. Its read pin blocks all reclamation on the disk.

**Why it stays.** A shorter lease would abort a long scan whose last reply is lost. Pins per volume would need a change to the reclaimer, where a mistake deletes live values.

**Expected failure.** `transactions/finished_scan_delays_space_return`.
