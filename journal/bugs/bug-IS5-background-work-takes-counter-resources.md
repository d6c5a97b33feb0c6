# IS5: batch scans and slow reports take what counters need

Model-written. Found by a model-written tester of 0.3.0.

**Symptom.** Beside 190 batch clients, 1 to 2% of the counters' searches were refused. Beside 100 slow report downloads, 31 of 34 reads of a 4.5 MB document were.

**Cause and fix.** Three limits were shared by all priorities in order of arrival. Each priority now has room that lower ones cannot take.

| Resource | Bound and order |
|---|---|
| A coordinator's scans | 32 of several volumes and 1,024 in all, for each priority |
| An owner's pending reads, per volume | 48, and 64 for counters. A pin did not say whose it was, and so never got the reserve; `is_for_counter` does. |
| An owner's queued rounds | 256, and 512 for counters |
| Memory for large requests and replies | Refused from 256 MiB in use for reports, 288 for batch work, 384 for counters' reservations over 8 MiB, and 512 for the others |

**Cost.** A node may hold three times as many scans; their pages count in the memory budget. Large counter requests leave 128 MiB to photos instead of 256. A coordinator of 0.3.0 still gets no reserve.

On three CPUs, the two scripts of scans passed two of three runs each. In the third, and in most runs beside a second lab, counters timed out or were refused as overloaded, but never by these limits.

**Tests.** `BatchScanFloodTest` and `MemoryBudgetTest`.
