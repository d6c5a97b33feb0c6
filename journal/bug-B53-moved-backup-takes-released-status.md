# B53: a moved repository takes the status row of 0.2.0

Model-written. A model that tested the fix of B51 found it. Open; no fix was attempted.

**Symptom.** The row of a stopped backup is overwritten, so it cannot cause `BACKUP_BEHIND`.

**Cause.** `may_be_upgraded_follower` accepts any unknown repository that has a base, and a moved repository has a new id.

**Test.** `known/moved_backup_takes_released_status`.
