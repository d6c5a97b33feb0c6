# A helper's rerun charged a fee twice, 22 hours after its commit

Model-written. Found by a model that tested the clients.

**How it showed.** `ID.1` failed at hour 0, a rerun committed `ID.2` at hour 23, and another rerun committed `ID.1` at hour 45.

**Cause.** A rerun finds its commit through the stored failures of the earlier rounds, and those expired by their own age.

**Fix.** A round has `roundNumber`. When it meets a stored failure, the node reads the following rounds, writes those failures again that are older than the latest timestamp sample, and returns `nextRoundNumber`. Every run starts at round 1, so each failure before a commit has at least 25 sample intervals left.

**Rejected.** A pointer to the committed round in the outcome of `ID.1` would overwrite a reverted commit, which a second restore can reinstate. A guard under `ID` would double every helper's outcomes, and need its own rules for restores.

**Tests.** `FailedRoundsAreKeptFor24HoursAfterALateCommit`.

**Cost.** A round that meets a stored failure takes more reads, and at most once an hour a commit. The helpers need nodes of this release, and those of 0.2.0 keep the bug.
