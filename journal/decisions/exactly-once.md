# One rule for exactly once

Model-written, as are its checks. The clients' side is in [client-transaction-names.md](client-transaction-names.md).

## Problem

About 38 bugs concerned transaction ids, and `restore_guard.cc` had grown from 146 lines to 1,070. Each fix bred the next, for four reasons:

1. The node inferred a transaction's identity from its mutated keyspaces, read keys, token prefixes and the spelling of its id. All can change between runs. C35 and C76 were identical requests that needed opposite answers.
2. A failed condition used up the id. So helpers needed `ID.N`, every earlier round had to be found, and a lookup of `ID` found nothing.
3. An outcome did not list its keys. So a restore could not update it, and a resend had to trace the ancestry of all restores, across clusters and rollbacks.
4. Nodes predicted what an older client would do next.

## The rule

The caller names the transaction by its id and an outcome key. A name has one cell, and commits once. A failure ends only its attempt number. A commit lists its keys, and a restore blocks its range, marks the keys
whose state will change as uncertain, writes the records, and then copies the states from the backup. [docs/api.md](../../docs/api.md#transaction-ids) has the user's view.

The owners decide under their locks, from the cell alone (`allows_request`). The node only explains a refusal.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| A request without an outcome key | The name `KEYSPACE/` in each mutated keyspace, in the cell that earlier formats used. Plain commits keep their meaning and their cost, and meet old outcomes under their lock. | The lowest mutated key: a rerun that picks another plate would commit twice. |
| A library chooses the outcome key, and the application later resends with the id alone | The library sets `uses_keyspace_names`, so the transaction has both kinds of name. It costs the participant that an explicit outcome key saves. | Only the library's key: the documented "repeat the call with `error.transaction_id`" would apply twice. An id that embeds its key: keys have up to 1,024 bytes, ids 128. |
| `GetTransaction` by a mutated key | Each mutated keyspace has a cell of the commit, so one scan of the id's cells is exact. A plain commit is found without the scan. | "Not found" unless the key is the outcome key: a wrong answer. A marker under `KEYSPACE/`: any office could then block another token's id. A cell per mutated volume: more writes for every commit, to speed up a rare call. |
| A backup of one keyspace, when the name is in another | A copy in a volume that the transaction writes anyway. The restore recreates the name from it. | Every backup and its feed read the outcomes of all keyspaces. |
| A changed request after a failure | `OUTCOME_CONDITION_FAILED` without conflicts. | `already_exists`, as before: callers could then not take it to mean "committed". |
| A reverted commit | It stays in its cell, and counts as absent. | Deleting it: a second write path, and an outcome of format 2 in another volume would reappear. |
| Old outcomes | One reader (`old_outcomes.cc`), used for 27 hours after an upgrade or the restore of an old backup. It refuses what it cannot tell. | Converting them: they have neither keys nor names. |

## What the tests found in the first design

`RandomRestoreTest` found the first. It runs the node's and the restore's code on three clusters in memory and compares each answer with the records' ancestry. The simulator's
independent model found the second and the third. An existing test of tokens showed the last.

| Wrong guess | Failure | Fix |
|---|---|---|
| If two commits meet under one name, the cell can keep one and mark the other's keys as uncertain. | Reverting the first through its copy in another keyspace also erased those marks, and the second applied again (seed 239). | A cell keeps each commit with its own states. |
| A restore need only update the cells outside its keyspaces, because it visits the others itself. | It was interrupted between two keyspaces. The next restore saw nothing to change, and the other cell confirmed a reverted write. | All cells of a commit change in one transaction. They now change [in stages](restore-at-the-limit.md#cells-of-one-commit-in-separate-transactions). |
| A backup's outcomes are as of its records. | They are from later snapshots. A restore that freed a name in between gave a backup with the record and without the commit, in about 1 of 20 seeds. | A restore publishes `records_version` before it makes outcomes certain. A backup with an earlier snapshot starts again. One snapshot for both would be simpler to explain, but a prefix with a tag reads one volume, and its outcomes are in all. |
| A commit under `KEYSPACE/` answers a lookup by any key of the keyspace. | An office whose own request had failed got the commit of a central job with the same id. | The lookup prefers a transaction that mutated the key, and refuses if there are two. Failures list their keys for that. |

## Costs and limits

- A restore blocks other writes to its range, also while it is interrupted. Without that, no state for a key would be true.
- An outcome grows by its keys, up to 4 KiB.
- Two commits under one name refuse both resends while both are in effect. The former chains answered both. It takes two clusters that use one id within a day, and a restore of one into the other.
- Nothing can be stored in a keyspace that does not exist, so a restore is [refused](../bugs/bug-K9-outcome-key-without-keyspace.md) if its cluster lacks that of an outcome key.
- For 27 hours after an upgrade from 0.1.0, each commit reads all volumes of its keyspaces. That is the price of finding a changed request's id.

## What an independent test found

[That test](../measurements/exactly-once-check-09c68b7.md) showed that keyspace names had brought back a guess. Two offices that may both write `state/` ran helpers with one receipt number,
and the second got `already_exists`, or with equal mutations the first one's reply. Both models had missed it, because each gave its transactions distinct ids within a shared name.

| Option | Why not |
|---|---|
| No keyspace names for helpers | A plain resend under the helper's id charges twice again. |
| Keyspace names only for tokens without prefixes | The same for every office token, and a plain commit and a helper that share a receipt number still merge. |
| Ignore any commit with another outcome key | A rerun that lists its keys in another order applies twice. |

The rule now: a shared name refuses where it cannot tell, and never says `already_exists` about another outcome key. It is skipped only if the caller may not write that key, and so cannot have sent it.
Both models learned that refusal. The restore model also rejects `already_exists` in that case, which it had required.

The same test found that old outcomes were sought only in the keyspaces that a request suggests. A helper or lookup now reads all keyspaces for the 27 hours after an upgrade. That deletes a guess, and costs availability for that day.
