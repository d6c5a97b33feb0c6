# WA1: an outvoted copy answered after a split or an owner change

Model-written. It is what [S40](bug-S40-split-forgets-scrub-verdict.md) left open, found by reading. It needs a copy that differs without a checksum error.

**How it showed,** on the programs of 0.3.0 with one altered record:

- The volume split during a scrub, and the link was cut. The copy answered the child's scan wrongly for all 28 s of the test. The manual's bound of 20 s had been deleted instead.
- The owner found the difference while the controllers were down, and died. The outvoted copy became the owner, and a `Get` returned the altered value.

**Cause.** An unrecorded result lived only in the owner's scrubber, which dropped it with the ownership. Three flags on the copies mirrored parts of it, and a fork inherited two.

**Fix.** `UnrecordedScrubs` replaces the owner's list and the pushed flag. Every member's node keeps a result with a mismatch, repeats it to the current owner, and copies it to later children. A copy asks it whether it is outvoted.
A result ends when the map has it, or a later one that compared the outvoted disk; results now list the absent disks for that. A fork inherits the compared copy's lease. Results are ordered by epoch and by the map's previous result, not by time.

**Limit.** If the owner is lost before any verdict has left it, no survivor can tell that from a scrub that never finished. The new owner then finds the volume still due. Suspending every compared copy would stop those volumes in each failover.
A node of 0.3.0 keeps no result.

**Wrong guesses.** The first version also waited for disks that the map had already outvoted, which delayed a partial scrub by 30 s. The lab test first passed on 0.3.0 twice: a paused controller still had the report, and South got the next map from the witness.

**Tests.** `tests/regression/outvoted_copy_answers.py` fails on 0.3.0 with both options. With the fix, the last wrong page came 19 s after the cut. In the simulator: `UnrecordedVerdictTest`, and `SplitAfterScrubTest.CutOffMemberStopsAnsweringTheChildsScans`.

**Cost.** Known issue S22 now also concerns a child: without a quorum, its compared copies refuse pages 20 s after the owner's failure.
