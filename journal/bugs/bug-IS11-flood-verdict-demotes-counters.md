# IS11: the verdict on a flood demotes ordinary counter calls

Model-written. Found by a model-written tester. The fix of [IS7](bug-IS7-one-flood-pauses-batch-work.md) introduced it, and no release has it. One part is open.

| Symptom | Cause | State |
|---|---|---|
| Beside eight offices, an application server with one token and no office ran behind batch work. After a site's loss, 38% of its calls were refused, and 0.1% of the batch commits. | Eight other names counted as proof that a name is one office. | Fixed: a writer without an office never floods. Its real floods pause batch work again, as in 0.3.0. |
| Four uploads of 1 MB raised the p99 of that office's small commits to 717 ms. | All of an office's requests weighed its mean, and its uploads filled the share that it keeps. | Fixed: a commit weighs its body's size, and the kept share counts only what came during the flood. The p99 is 43 ms. |
| The uploads themselves then run behind batch work, and 4 of 69 were refused on a full link. | More than two large requests of one office on one node are a flood. | Open. `OfficeFloodTest` has harmful floods of four on each node, so the count alone cannot tell them apart. |
| In `drill retry-storm --scenario disk`, the flooding office commits 10 to 18 transactions a second, against 275 to 319 before, although the others use half of the capacity. | Not examined | Open |

The other figures are from one run each, with the tester's scripts on four nodes.

**Tests.** `AdmissionTest.FloodOfATokenWithoutAnOffice*` and `OfficeWithManyUploads*`, whose assertion on the last upload shows the open part.
