# B57: in a full directory, a damaged chunk stops retention

Model-written. Found by a model that tested the backup fixes.

**Cause, from reading.** The follower's `restorable_version_` stays 0, so `get_retention_end` is 0. With no free inode, the `link()` that quarantines a damaged segment also fails before retention runs (`--inodes`).

**State.** Open, and not attempted.

**Expected failure.** `known/full_directory_blocks_follower`.
