Model-written.

# A difference of versions was taken for a duration (WA12)

Found by a model-written tester, who showed the first three rows on real processes and read the last. Versions jump ahead with the wall clocks, and then advance at a tenth of real time.

| Symptom after the clocks were ahead | What decides now |
|---|---|
| A restore of a moment dropped outcomes that were seconds old, and a resend applied twice. | Each segment has the cluster's `expiry_timestamp`, which monotonic clocks advance. A segment of 0.3.0 has none, and then no outcome is dropped. |
| The status gave a dead follower's backup a tenth of its age, and `BACKUP_BEHIND` came after 50 minutes. | Each controller notes on its monotonic clock when the nodes pass a timestamp (`TimestampTimer`). The age is the larger of the two figures. A restarted controller counts from its start. |
| An undo accepted a gap of 30 hours, whose outcomes had expired. | It also refuses a gap that begins before that timestamp. |
| A base was due ten times later, and values were shared ten times longer. | The versions or the follower's clock, whichever is first. Being early only costs space. |

**Rejected.** Restoring every outcome of the base and the segments: up to 12 days of them instead of 5, before any keyspace takes writes. Moments that 0.3.0 saved have that cost.

**Tests.** `RepositoryTest.MomentHasTheOutcomesThatHadNotExpiredWhateverTheirVersions`, `BaseIsDueAfterItsIntervalAlthoughVersionsAdvanceSlowly` and `BackupAgeTest`. The undo's check has none.
