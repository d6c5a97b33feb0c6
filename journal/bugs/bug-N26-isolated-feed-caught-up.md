# N26: an isolated site's feed says that it is caught up

Model-written. A model that tested the core found it.

**Symptom.** A page from an isolated site had `isCaughtUp`, and lacked every commit since the isolation. No change was skipped.

**Cause.** A copy checked that it was the current owner only if it had no entry to return. The earlier test ignored the first page.

**Fix.** Only the current owner reports the end of a log.

**Cost.** A reader that another copy served asks once more.

**Test.** `ChangeFeedExpiryTest.CutOffNodeNeverReportsThatItIsCaughtUp` now checks the first page, and failed without the fix.
