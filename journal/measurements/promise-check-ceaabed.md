# Promises checked at ceaabed and after its fixes

Model-written. The first five rows are from models that tested the core, the clients and the operator's tools, with their own checkers. Timing promises were not judged, because the host was overloaded.

| Promises | Commit | Evidence | Verdict |
|---|---|---|---|
| B4, B5, B7, G2, G4 to G6, G8 to G11, G13 to G15, A3, A4, A7, A10 to A12, O14 | ceaabed | 17 recorded histories with 219,410 commits, 1,657,090 record reads and 24,247 scans, under crashes, cuts, wipes, slow disks and read faults; three lack a final scan | Held there. C35 breaks G11 elsewhere |
| F2, O18 to O20, B11, F16 | ceaabed | Upload bursts, sites that return at 57 to 70% full, targeted bit flips | Broken by S31, since fixed, and by S34 to S36 and S39 |
| Clients and change feed | ceaabed | 42,412 helper runs under 23 faults; 8 followers of 9,205 commits | Held; C79, N32 and N38 were found and fixed |
| Backup, undo and upgrade | ceaabed | 31 restores around rollbacks, 24 undone jobs, 16 upgrades from both releases | Broken by B55 and P45, since fixed; later by B64 |
| B2 and G1 at acknowledgement, B9, B10, G12, clock faults | | Not checked by those models | |
| The simulator's invariants | efb0d7b | 20,000 seeds from 5000001 | Held |
| The simulator's and tests' sensitivity | 1b9c3a8 | 60 of 60 planted bugs caught | Held |
| The audit's | 1b9c3a8 | `random`, seeds 5101 to 5104, one and two copies per site | 7 of 8 held. Seed 5104 with one copy found P46; after its fix, seeds 5104 to 5106 held |
| The chaos drill's | 1b9c3a8 | Seeds 5101 to 5103, 180 s each | Held |
