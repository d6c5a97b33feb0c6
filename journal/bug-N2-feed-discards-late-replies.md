# A feed never passes a change that takes over 1 s to fetch

Model-written. Found by a model that tested the core under load. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/traffic/feed_discards_late_replies.py`. No fix has been merged.

**Promise:** N1, N3, N4; B10 for a report that reads the feed.

**Steps:** idle 50 Mb/s link. Fail North's disks. Write one 8 MiB record, then a small one with the same tag. Read the feed from a North node with a 60 s timeout.

**Got:** 109 successful pages in 310 s, with neither change. `completeVersion` is 315 s old. No error tells the reader to use another node.

**Expected:** both changes within a few seconds.

**Repeated:** 2 of 2 (40 s, and `--five-minutes`). Control (4 MiB): delivered.

**Cause (by reading):** after the fixed `kReadTimeout` of 1 s, `ChangeCoordinator::tick` (`change_coordinator.cc`) asks the next copy. The call id includes `copy_index`, so `handle_reply` discards the late reply. Every copy sends the record in vain, and `try_next_copy` then drops the volume from the page without an error.

**Same mistake (not run):** any slow disk or busy link that delays a reply by 1 s. `backup follow` reads the same feed.
