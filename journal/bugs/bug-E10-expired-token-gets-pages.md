# An expired feed token gets unavailable, and then pages

Model-written. Found by a model that tested earlier suspicions. Line numbers are those of commit d791b1c.

**Promises:** N7 (N8 admits the first).

**Steps:** Let a token expire. South loses power. Then North's disks fail.

**Got:** `unavailable` throughout 20 s of the outage; then empty pages with `isCaughtUp: true`.

**Expected:** `aborted`, as before the faults.

**Repeated:** 3 of 3. Control: exit 0.

**Cause:** `src/node/change_coordinator.cc:156`; line 153 drops a volume's read and leaves `is_caught_up` true.

**Fix.** `bug-E10-feed-caught-up.md` ended the pages; `CutOffNodeNeverReportsThatItIsCaughtUp` tests that.
The reproduction also demanded `aborted` while a copy was down, which nobody can know, and N8 promises `unavailable` for that case. Two models agreed that this demand was wrong.
