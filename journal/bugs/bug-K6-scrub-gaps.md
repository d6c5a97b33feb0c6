# K6: scrubs omitted outcomes, and a lost scrub could wait for a week

Model-written. A model found both by reading. That a record is served until a scrub has compared it remains: no single copy can tell that its record was altered before the checksum.

**Outcomes.** A copy that lacked an outcome would commit a resend twice once it became the owner, and no scrub noticed. They were omitted because each copy drops expired ones at its own time.
The owner now names the lowest version that counts, a quarter of the retention above the expiry. A copy confirms in each reply that its expiry is still below it. Without that confirmation, as from a node of 0.3.0, the scrub compares only records.
The wall clock bounds that version too, because a forced recovery can take the map's expiry back below what some copies have dropped. A split's foreign outcomes are skipped.

**A verdict that never left its owner** cannot be recovered, so the scrub must run again soon. It did not in three cases:

| Case | Fix |
|---|---|
| The lost owner's replacement takes only the log, and a scrub waited for every member. | Three in-sync copies are compared beside log-only members. |
| A scrub without the lost owner counted for the whole interval, although that copy may be the wrong one. | A volume is due again once a copy that its last scrub lacked is in sync. |
| A volume that had no result was due only if its turn came after its owner's start. | It counts from the cluster's creation. |

**Cost.** A scrub also reads the outcomes: about 160,000 for each of 4,096 volumes at 2,000 tx/s (computed). A volume that is scrubbed during an outage is scrubbed again after it.

**Limits.** With the default weekly scrub and five days of retention, about half of the outcomes expire without meeting a scrub. A rebuild still comes before a scrub.

**Tests.** `ScrubberTest.NamesCopyThatLacksAnOutcome`, `ComparesThreeCopiesWhileTheLostOwnerIsExpectedBack` and `InterruptedScrubTest`. The simulator's seeds with a short retention treat any mismatch as a violation.
