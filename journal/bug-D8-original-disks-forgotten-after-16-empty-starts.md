# After 16 starts on empty mount points, the intact disks no longer count

Model-written. Found by a model that tested long-running clusters. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/aging/original_disks_forgotten_after_16_empty_starts.py`. No fix has been merged.

**Promise:** O10, which has no condition. `architecture.md` mentions the limit of 16.

**Steps:** commit records, and cut all power. Start the nodes 16 times on empty directories that each restart clears, like a container that loops without its volume mount. Mount the intact disks and start.

**Expected:** every volume recovers without a command.
**Got:** all volumes and commit logs are unavailable 45 s later. `RECOVERY_WAITING` names the very disks that are mounted. `disk declare-lost` says "no full copy" of each, and `MAY LOSE DATA`.

**Repeated:** 2 of 2. Control (15 starts): recovers in seconds.

**Cause:** `disk_history.cc:86` drops the oldest of 17 periods. That is the only one with data; the 16 that stay belong to empty directories that were never members. `holds_data` (`disk_history.cc:17`) is then false for good.

**Same mistake:** `disk_claim.h:50` bounds a similar list, but protects the entry that is still needed.
