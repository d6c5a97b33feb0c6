# WA30: a restore on full disks deletes a write that stays confirmed

Model-written. Found by seed 1000115 of commit 79dd4b22. It is open, and came with the fix of [CH4](bug-CH4-blocked-restore-cannot-finish.md). No fix was built.

**Symptom.** On full disks, `--existing replace` deletes each record that the backup has with a smaller value, and writes it later. Meanwhile a resend of the transaction that wrote the backup's value gets its original reply, although the record is absent. If the restore is then abandoned, that stays so. A finished restore is right.

**Cause.** A restore marks only the commits whose state differs from the backup's.

| Option | Why not |
|---|---|
| Put the smaller value, and let the disks accept that as a deletion | Large values would each need the reserve, and their old space returns only after the restore's scan. |
| Mark every commit of the range | It rewrites days of outcomes on full disks, so the restore might never finish. |
| Mark the commits of the deleted keys | Only a comparison in the command's own process lists them, which takes weeks at 30 TB. |
| Record in the map that the restore deletes records | The likely fix. Lookups would answer "uncertain" for its range while it is unfinished, and a restore would treat the outcomes of a backup from that time so. But abandoning the restore would then rewrite every outcome of the range, on full disks. |

**Test.** `tests/known_issues/abandoned_restore_confirms_deleted_write.py`.
