Model-written.

# A follower that kept dying in its first base counted as healthy

| | |
|---|---|
| Found by | A model that tested backup, restore and upgrade. |
| Symptom | Under `Restart=always` no moment was restorable, and the status stayed `HEALTH_OK`. |
| Cause | Only the follower's memory held the stall, and only after a base had returned an error. |
| Fix | A report without a restorable moment is `is_stalled` unless a chunk was written since the last one. The controller then keeps the earlier saved version. This also covers a base that never returns. |
| Test | `test_restarts_do_not_hide_a_first_base_that_fails`. |
| Cost | A first base that writes no chunk for 5 minutes gives `BACKUP_BEHIND`, also if overload is the cause. |
