# Tests that changed since 2a4a9488

Model-written. Models that wrote none of the changes read the diffs of the existing tests, and did not run them. Those not listed were judged as strict as before, or stricter.

| Test | Verdict | State |
|---|---|---|
| `sim/loss_operator.cc` | It repeats a refused confirmation without a bound, which would hide an unstable code. It now reviews the evidence at most twice. | Closed |
| `membership_model_test` | All its controllers are witnesses, so it no longer covers the rules for sites. `vote_check_test` does. | |
| `etcd_model` | A removed leader always announces its removal, as etcd does unless it crashes. `MemberCrashesAsSoonAsItsRemovalIsCommitted` now crashes it first. | Closed |
| `supervised_cluster` | It no longer covers an unpinned majority in one site. `UnpinnedMajorityInOneSite*` now does, with one schedule; the random tests still pin. | Partly closed |
| `transient_read_test`, `full_disk_test` | They damage a table instead of a value, so a damaged value with transient errors, or on a full disk, was untested. Each now has a case with a value. | Closed |
| The cases that moved to `value_damage_test` | None covered the redundancy that the quarantine had protected. That hid LD10, which has tests now. | Closed |
| `sim/exactly_once_model.cc`, `restore_operator.cc` | A rerun is not checked on the ranges of other jobs. That hid WA16, and also exempts restores that never finished. It is now checked on all keys but those that the command compares and reports itself. The simulator does not run that comparison. | Closed |
| `store_fault_model_test` | It no longer asserted that the marker is listed. It does again. | Closed |
| `FeedAsksNoSecondRemoteCopy*` | It missed a large reply from a local copy, or one that is sent whole. It counts both now. | Closed |
| `LargeReadsOfCountersDoNotWait*` | As strict, but an earlier empty fragment would have made it vacuous. It ignores those now. | Closed |
| `QueuedReadReplyIsNotRepeated`, `LostReadReplyIsRepeated` | As strict for fragments. Two new cases hold and drop a whole reply. | Closed |

Without a second reader: the confirmations that `RandomBlackoutTest` and `RandomFaultTest` accept, and the two tests that now call `mark_value_lost`. [Later changes](changed-tests-since-e47858ed.md) have their own table.
