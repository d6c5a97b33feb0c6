# A helper's rerun applied twice after a second restore

Model-written. Found by a model that tested the clients.

**How it showed.** A restore reverted `fee.1`, a rerun committed `fee.2`, and another restore reinstated `fee.1`. The next rerun in that client charged the fee again.

**Cause.** A rerun started at its cached round. A node also ranked a stored failure above another request's commit under the same id.

**Fix.** All three helpers start at round 1, and use the cached records up to the cached round. For a helper, a commit that is not reverted comes before any failure.

**Tests.** `RerunAsksAboutTheRoundsBeforeItsCachedOne` and `test_helper_rerun_finds_a_commit_that_a_second_restore_reinstated`.

**Cost.** One more call in a rerun whose cached round is not the first.
