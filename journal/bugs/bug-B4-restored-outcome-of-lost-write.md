Model-written.

# A restore confirmed a transaction whose write was lost

| | |
|---|---|
| Found by | A model that tested backup, restore and upgrade. |
| Symptom | After `accept-loss` and `restore --existing keep`, or a restore of other keys, a resent payment was answered as committed, and the balance lacked it. |
| Cause | The restore stored the backup's outcome, and a cluster took every write of its own to be in effect unless a restore had reverted it. |
| Fix | A restore marks each committed outcome that the cluster lacks although its own backup has it. The write is then uncertain, unless a restore gave its record the backup's value. This also covers a rollback to a copy. |
| Rejected | Running the resend again: the outcome and the write are in different volumes, so the write may have survived. |
| Test | `test_resend_is_confirmed_only_if_the_restore_brought_its_write_back`. |
| Cost | Such a resend gets `failed_precondition`. So does one whose outcome had merely expired before the restore, and whose keys the restore left. |
