# C49: released helper skips round

Model-written. Found by a model that tested the helpers' reruns.

**Shown.** 0.2.0's helper skipped round 1 for another office's failure and committed round 2. Its rerun, with other keys, committed round 1.

**Cause.** The fix of C29 ran only for requests with a round number.

**Fix.** `store_skipped_round` stores the helper's own failure before any answer that lets it skip the round.

**Cost.** One more commit when such a request first meets another's failure. A concurrent change of the chain gives `unavailable`.

**Test.** `HelperRoundTest.RoundThatAReleasedHelperSkippedStaysFailed`.
