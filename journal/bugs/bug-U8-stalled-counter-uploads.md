# Stalled uploads at counter priority got other counters refused

Model-written. A remainder of the stalled report uploads, which a model that tested input limits found.

**Cause.** An upload kept its declared buffer space, and its share of the counter limit, until the 10 s timeout.

**Fix.** An upload that has not delivered 64 KiB for a second is stalled. A request of the same priority that finds no space gets it from stalled uploads, which are refused as busy. A stalled upload also leaves the counter limit, and is checked again when its body is complete. A refusal for lack of space now keeps the connection, as other busy replies do.

**Tests.** `StalledUploadYieldsItsBufferSpaceOnlyWhenAnotherRequestNeedsIt`, `RefusalForLackOfBufferSpaceKeepsTheConnection` and `StalledUploadsCountAgainstTheCounterLimitOnlyWhenTheyResume`.

**Cost.** While the space is full, an upload below 64 KiB/s may be refused. A stall is found only after 1 to 3 s.
