# Independent check of exactly once, the upgrade and backups

Model-written, by a model that wrote none of the code. It tested commit 09c68b74 and release 160e5a6 on labs of four nodes with modelled disks, through the
`twinstore` command and both releases' Python and TypeScript clients. The findings describe 09c68b74, and each was confirmed on a running cluster.

## Findings

| | Finding | Cause | Proposed fix |
|---|---|---|---|
| 1, high | Tokens for `north/` + `state/` and for `south/` + `state/` run helpers with one id, disjoint keys and the default outcome key. 160e5a6 commits both. Now the second gets `already_exists`, which the manual's example takes for success, while a lookup of its outcome key finds nothing. Either token can abort the other's helper through `state/`. | `transaction_plan.cc:110` adds the name of each mutated keyspace that the token may write whole. | Add keyspace names only if the id was generated, or only that of the outcome key's keyspace. The latter still needs a plain resend to find the outcome. At least document the change. |
| 2, medium | A lookup by `key` returns another transaction's outcome. An office got COMMITTED and ABORTED for ids that it had not sent, and then committed under them. 160e5a6 gave the same COMMITTED, but refused the commit. | `transaction_service.cc:273` keeps the verdict of `KEYSPACE/` if there is no candidate. Line 252 accepts another token's commit on a shared key, or whose key range covers the key. | Clear that verdict if the caller may not write `KEYSPACE/`. Refuse if the caller may not read the only candidate's name. |
| 3, medium | After the upgrade, an outcome key in a keyspace that the earlier commit did not use gives NOT_FOUND, and an abort gives ABORTED. A resend returns the commit. A helper whose function fails on its own earlier write reports a refusal. | `old_outcomes.cc:115` and `:215`: a lookup reads and accepts only its key's keyspace. | While old outcomes may exist, read every keyspace that the token may write, and give `failed_precondition` for a commit found elsewhere. |
| 4, medium | `put KEY VALUE --transaction-id X` commits, and `transaction abort X --outcome-key KEY` prints "it has not committed, and never will". The API manual states that these are two names. | `LookupCall::start` reads only the outcome key's cell. | Before an abort, also read `KEYSPACE/`. Refuse if its commit mutated that key and the caller may write the keyspace. |
| 5, low | A helper committed under 160e5a6 with a token that wrote one keyspace and read another. Its rerun with a wider token, which mutates a third, applies too. 160e5a6 does the same. | `old_outcomes.cc:215` | That of 3, for helpers. |
| 6, low | A restore into another cluster drops the backup's abort if that cluster has a failed attempt of the name. The transaction then commits. | `outcome_restorer.cc:210`, and `update_cell` in `outcome_writer.cc`, copy an abort only into an absent cell. | Let an abort replace a failure. |
| 7, low | A writer whose id starts with `restore-ID-`, for the unfinished restore's id, commits within the blocked range. | `restore_history.cc:87` trusts the id. | Refuse such ids without the admin role. |
| 8, low | Both releases report version 0.2.0, so step 7 of the upgrade cannot fail. | The version was not raised. | Raise it. |

## What held

| Area | Test | Result |
|---|---|---|
| Names | 100 races of three attempts and an abort | All four replies agreed with the records; 21 ended aborted. |
| Restores | 900 lookups and resends of 60 transactions, a quarter of their key groups over 4 KiB, between 44 random restores (`keep`, `replace`, prefixes) in two clusters with different volume counts | No wrong answer or second application: 532 committed, 150 free, 218 refused. 40 of the refused had uniform records; their cause was not examined. |
| Restores | One killed restore, three parallel ones, `--into`, and an undo of two offices' commits with one id | As documented, but for finding 7. |
| Upgrade | 19 transactions of 160e5a6 with four tokens, resent after the upgrade, after restores, and in a new cluster | None applied twice. Its snapshots restored exactly, and the follower continued without a gap or a new base. |
| Upgrade | Old outcomes in a new snapshot and a new continuous backup, restored into new clusters | Resends got the original reply. |
| Old clients | Plain commits and lookups with an unrestricted token, in Python and TypeScript | They work. TypeScript's `commit` needs an id in both releases. |
| Follower | Two runs, each with 7 or 8 kills and 5 deletions, truncations or swaps | 9 of 9 moments that `list` showed after the follower's checks restored exactly. |
| Damaged copies | 24 restores after one deletion, truncation or swap | 23 were refused with nothing changed, and one was exact. |
| Roles | `Get`, `Commit`, aborts, `BeginRestore` and outcome scans with monitor, backup and prefix tokens; status and events during a restore | No leak or write. |
| Import | `--overwrite` of JSON Lines and CSV with changed, deleted and rewritten records; reruns; rejects | As documented. |

## Incompatibilities that a user meets

| Case | Does the error say what to do? |
|---|---|
| An old library's helper | Yes. |
| An old library's commit with a narrow token, also with a generated id | It asks for `outcomeKey`, which that library cannot send. It should name the library's upgrade. |
| A new helper whose first key is read-only | It names `outcomeKey`, which the application did not pass. The upgrade guide omits this case. |
| The old command's `backup restore` | Yes, but it exits with 3 and says that the restore may be partial. |
| Any changed rerun of an old commit, if a restore of other keys in its keyspace followed that commit before the upgrade | `failed_precondition` instead of `already_exists`; it says to check the records. |

## Not tried

Node, disk and link faults; expiry of outcomes; S3; retention; overlapping restores; `PutOutcomes` and `/metrics` with restricted roles; the C++ library except through the command; releases before 160e5a6; rollback.

## Afterwards

Findings 1, 2, 3, 5, 6, 7 and 8 are fixed, as [the decision](../decisions/exactly-once.md#what-an-independent-test-found) describes. For finding 4 only the message changed: the two are different names, and
reading the keyspace name could not stop a plain commit that is still in transit. A token that may write all of a keyspace can still abort a helper there that has the default outcome key and its id.
