Model-written.

# A resend applied twice if its outcome key's keyspace was created after a restore (K9)

| | |
|---|---|
| Found by | The author of the rule for exactly once, a model. The manual documented the limit. |
| Symptom | A restore into a new cluster brought a transaction's writes, but not its name. Once the missing keyspace was created, a resend committed again. |
| Cause | A name's cell is in the keyspace of its outcome key, and the restore skipped the cells of missing keyspaces. |
| Fix | The comparison reads every outcome anyway. It now refuses the restore before any write, and names the keyspace, as it does for records. `--no-pending-resends` states that no resend will come. |
| Second route | A model-written tester found that a keyspace whose records had all been deleted could be missing too, and resends of its commits applied again. The check now covers the keyspace of every cell of such a commit (`tests/regression/restore_omits_emptied_keyspace.py`). |
| Rejected | Creating the keyspace: its volume count and site are the operator's choice, and `--with-configuration` already does that. |
| Cost | Such a restore needs one `keyspace add` first. |
| Test | `test_cluster_must_have_the_keyspace_of_an_outcome_key`. |
