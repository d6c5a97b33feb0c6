# P42: a former member deleted its copy while the members' disks hung

Model-written. Found by a model that tested recovery.

**Symptom.** Both members' disks hung, and a former member returned at once. It deleted its copy, and `accept-loss` restored 0 of 100 records, in 2 of 2 runs on real processes.
With failed instead of hung disks it restored 100. The rebuild had satisfied G19; the broken promise is that of `docs/maintenance.md`, that a disk keeps its copy if it returns while no member works.

**Cause.** After [P34](bug-P34-former-member-deletes-last-copy.md), a member's node confirmed its disk unless it had detected a failure, which takes up to 0.8 s for an idle hung disk. The same mistake had three more forms:

- A full disk accepted a heartbeat from before its return, which was P34's remainder.
- A former member that was itself hung queued the deletion, which ran whenever the disk resumed.
- A node that learned of the removal from a map in which its disk was up never needed a newer heartbeat, even if the deletion was postponed.

**Fix.** A heartbeat states the maximum age of the last completed log write or probe of the sender's available disks. A node deletes an unlisted copy only after its own disk has completed
an operation since the removal, and a member's disk one that started later still. A full disk may fail at its first write, so for it the evidence since its previous attachment counts.
Only a copy that moves off a disk in service is still deleted at once.

**Cost.** A returning, slow or suspended disk frees a dropped copy up to about 1 s later. A disk without any free space needs one more reopening. A heartbeat has 3 or 4 more bytes.

**Tests.** `DelayedAttachmentTest.Copy*`, `UndetectedHangTest` for a partition and a hang, and `FormerMemberTest` for a hang fail without the fix.
