# Promises checked at 8119561 and debe9b4

Model-written. The first two rows are from models that tested the core and the clients, with their own checkers. Timing promises were not judged, because the host was overloaded.

| Promises | Commit | Evidence | Verdict |
|---|---|---|---|
| B1, B4, B5, B7, G2, G9 to G11, G13 to G15, A4, A7, A11, A12 | 8119561 | 15 recorded histories with 279,638 commits, under crash loops, site faults, retry storms and full disks; 378 outcomes stayed unknown and unchecked | Held there. C35, C73, C74 and B55 break G11 elsewhere |
| Clients and change feed | 8119561 | 193,000 calls under 18 faults | Broken by C68 and C69, since fixed |
| O21 | 8119561 | Deletions after a paged scan | Broken (S28) |
| The simulator's invariants | 8119561 | 20,000 seeds from 3000001; 60 of 60 planted bugs caught | Held |
| The audit's and the chaos drill's | debe9b4 | Audit `random`, seeds 4101 to 4104, one and two copies per site; chaos, seeds 4101 to 4103, 180 s each | Held |
