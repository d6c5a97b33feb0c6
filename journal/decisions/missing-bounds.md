# Log entries without bounds on their neighbours

Model-written.

## Problem

A volume logs commits as their decisions arrive, so each entry states how far later and earlier commits can lie from its own version. Entries of 0.2.0 have no such offsets, and the default of 0 was read as
"nothing is out of order". A feed could then show two sums under one version (C18), and `accept-loss` could state too short a period (E8).

## Options

| Option | Obstacle |
|---|---|
| The upgrade waits until those entries are trimmed | A disk keeps a tenth of its capacity in its log, which can be weeks of writes. |
| Refuse feed positions before the upgrade | Every feed and continuous backup would start again. It does nothing for `accept-loss`. |
| **Read a missing offset as "unknown"** | Chosen. |

An owner's own vote is below each commit, so only a takeover's replay ever wrote a `later_commit_offset` of 0. It now writes 1, and 0 means that the entry bounds nothing.

- The feed reads ahead past such entries, to the key's next change or a closed timestamp. It already did so for entries whose bound was too low.
- A lost period starts at the last entry that has bounds, and ends at the first. Without one, it starts with the cluster or stays open.
- A checkpoint's offset has explicit presence. One of 160e5a6 with an offset of exactly 0 counts as unknown, until the volume's next entry.

The cost is a longer lookahead, or a longer stated period, for those entries alone.

## Tests

`ChangeReplyBuilderTest.SumIsSupersededWhetherOrNotEntriesHaveOffsets` and `LostPeriodTest` replace the expected failures. No test runs a whole salvage on entries of 0.2.0.
