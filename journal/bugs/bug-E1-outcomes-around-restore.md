Model-written.

# Wrong outcomes around a restore

Found by models that tested backups and aging. [The rule](bug-D9-resend-after-restore.md) and its tests are shared.

| Reproduction | Cause | Fix |
|---|---|---|
| `replay_after_restore_applies_twice` | A replay's outcome was reachable only through an older one. | The earlier slots are written again before a new one is filled. |
| `restore_overwrites_outcome` | `PutOutcomes` overwrote cells. | It reads the slots, and appends with conditions. |
| `resend_runs_again_in_unfinished_restore` | An outcome that had not been copied looked unused. | Commits in the range are refused until the outcomes are stored. |
| `resend_during_unfinished_restore` | An end version of 0 was compared as a version. | It is unbounded. A restore's own transactions carry its id, and are refused once a later restore has begun. |
| `restore_frees_id_of_intact_transaction` | An outcome was judged by another request's keys. | It stores a hash of its own keys. |

The reproductions failed on d791b1c, and pass with the fix. The new tests use new interfaces, and were not run against the old code.

Cost: the refusals above, and ids with U+0000 are refused. Open: a batch of a replaced restore that has already passed its node's check can still commit.
