# IS7: one office's flood pauses batch work and backups everywhere

Model-written. Found by a model-written tester of 0.3.0, as the remainder of [IS3](bug-IS3-one-refusal-stops-other-work.md).

**Symptom.** While one office flooded a node or the link with counter calls, every node refused all batch work, and a continuous backup stood still.

**Cause.** Any waiting or refused counter request counted as evidence that counters need the capacity. The windows of batch work and large requests also served all offices in order of arrival.

**Fix.** A flooding office's surplus [runs as batch work](../decisions/office-shares.md), and its waits and refusals are no evidence. Those windows give each office an equal share of the cost.
Busy replies to reads pause nothing if only one named office gets them.

**Cost.** A flooding office keeps four small counter requests in progress on each node. Its other calls, also those of its clerks, can be refused whenever batch work is.

**Remains.** A token that names no office may be the whole registry's. Its flood still counts as an overload, [since the alternative demoted application servers](bug-IS11-flood-verdict-demotes-counters.md).
A named office that is alone must overload the node anew every 20 s, which pauses batch work for about 2 s, and it never counts as a flood during a repair.

**Tests.** `AdmissionTest.IS7*`, `OfficesTakeTurnsInAFullWindow`, `BusyRepliesPauseBatchWorkOnlyIfTwoNamedOfficesGetThem`, and the matrix `OfficeFloodTest`. `tests/known_issues/office_flood.py` repeats five of its cells on real processes.
