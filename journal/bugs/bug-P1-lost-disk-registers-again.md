# P1: a disk that was declared lost registered again if its manifest was damaged

Model-written. A model that tested the operator's tools found it: `deployment/lost-disk-registers-again`.

**Cause.** Only the manifest held the UUID, and damage renews the UUID. The fence therefore missed damaged data, also when `disk replace` ran during the reopen.

**Fix.** Each UUID that the data has had is the name of an empty file. Data is fenced if one of them is, unless the map knows it under another that is not.
Data of 0.2.0 with a damaged manifest has no such name; it is refused while the disk's registered UUID is fenced.

**Rejected.** Fencing incarnations: an empty disk takes over the registered one, so a replacement would be fenced too.

**Test.** `FencedDataTest`.

**Cost.** One empty file per UUID.
