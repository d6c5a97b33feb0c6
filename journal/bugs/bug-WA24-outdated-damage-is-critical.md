# WA24, OT18: damage to a value that has been overwritten

Model-written. Found by a model-written tester. The fix of LD1 introduced both, and no release has them. Each assumed that another copy can supply any damaged value, or that the record is lost.

| | WA24 | OT18 |
|---|---|---|
| Symptom | One flipped bit in an old value of a stale copy, or of a snapshot's scratch cells, made status critical. It advised writing or deleting an intact record. | A counter's scan got a busy reply for every resend of a page whose value was damaged and then overwritten. |
| Cause | The copies that were ahead lacked the old checksum, and every unrepaired value was reported. | An overwritten value gets no finding and no repair, but the snapshot answered "not ready". |
| Fix | A node reports only the unrepaired values of in-sync copies. The others are still repaired if they can be, and count once their copy is in sync. | Without a finding, the copy answers that it lacks the snapshot. The scan goes to another copy, or gets `aborted`. |

**Remains.** A damaged scratch value keeps the notice `VALUES_UNVERIFIED` until its snapshot ends.

**Test.** `tests/regression/outdated_damaged_value_is_harmless.py`. The scratch cells' case has no test, and was not rerun.
