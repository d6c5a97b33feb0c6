Model-written.

# Another cluster confirmed a commit that a rollback had discarded

| | |
|---|---|
| Found by | The seeded model with rollbacks, and then a model that tested the operator's tools. |
| Symptom | Cluster D restores a backup of C that has a commit. C is rolled back to before that commit, and D restores a later backup of C. D confirms a resend, although the write is gone. |
| Cause | A backup was taken to include every commit of its cluster with a lower version. |
| Fix | A restore compares the outcomes in both directions (`OutcomeMerger`). An outcome that one side lacks gets the later backups of its cluster that only that side derives from, as `uncertain_backups`. A write that is traced through such a backup is uncertain, and its resend gets `failed_precondition`. |
| Same mistake | The backups arrive in the other order, through a further cluster, or in different keyspaces. A marked copy of an outcome was ignored if an unmarked one was stored, in the same keyspace or another. |
| Rejected | Running the resend again: after `accept-loss` the write may have survived its outcome. Marking only outcomes younger than 24 hours: it guesses for the others. One mark for each backup: daily restores would rewrite an outcome for ever, so a mark covers the following backups too. |
| Tests | `DiscardedCommitTest`, `ExpiredOutcomeLooksLikeADiscardedOne`, `AnswersMatchTheAncestryAfterRollbacks` without its exemption, `test_other_cluster_does_not_confirm_a_discarded_commit`. |
| Changed test | `AnswersMatchTheAncestryOfTheRecords` required a confirmation for another cluster's commit that is over 24 hours old and has no outcome in one of its keyspaces. A discarded commit looks the same, so the model now accepts a refusal there (`has_expired_copy`). |
| Cost | An expired outcome looks like a discarded one. A resend that is over 24 hours old may get `failed_precondition` after two restores, and the second rewrites each such outcome once, with 21 more bytes. A helper's rerun with other keys may get that error instead of `already_exists` if the keyspaces come from different backups of another cluster. `restore_history` moved to `src/common/`, because the installed client library now needs it. |

Concurrent restores needed a further rule: [B31](bug-B31-parallel-restores-refuse-resends.md).
