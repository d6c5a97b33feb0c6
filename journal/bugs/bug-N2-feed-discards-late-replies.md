# N2: a feed never passed a change that took over 1 s to fetch

Model-written. A model that tested the core found it: `feed_discards_late_replies`, with an 8 MiB record behind a 50 Mb/s link.

**Cause.** After 1 s the coordinator asked the next copy, and discarded the earlier one's reply.

**Fix.** A late reply counts. After the last copy, the page waits for overdue copies that are up and reachable, until its deadline.

**Test.** `PageWaitsForRepliesThatTakeLongerThanTheReadTimeout`.

**Cost.** A slow volume holds back the page's other changes for that long.
