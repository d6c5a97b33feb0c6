# C61: later pages of a report's scan lag by over 5 minutes

Model-written. Found by a model that tested the clients. Not fixed.

**Symptom.** A report reads one page every 20 s. Over 300 s after an acknowledged overwrite, a page returns the old value, with a `stalenessMs` of 83. No fault is needed.

**Cause.** Each page renews the snapshot's lease, whatever the snapshot's age. `stalenessMs` is that of the first page. Partitioned scans do the same.

**Why it stays.** All pages of a scan must show one snapshot, so a scan that lasts over 5 minutes cannot also meet the bound on the lag.
Aborting it would stop every long report, and `backup create`, which runs at report priority. Reporting the snapshot's age would change the meaning of `stalenessMs`, and leave the lag.

**Attempt.** Each page was given the snapshot's current age, from the opener's monotonic clock and heartbeats. It worked on real processes, but was not merged:
the lag stayed, and it broke the released promise that every page repeats `stalenessMs` (A12). A client gets the same age by adding the time since its first page.

**Expected failure.** `ScanKnownIssueTest.LaterReportPageIsExpectedToLagByOverFiveMinutes`.
