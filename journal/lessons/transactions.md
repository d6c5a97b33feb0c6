# Lessons: transactions and exactly once

Model-written, from the linked entries.

1. **Let the caller name the transaction.** Nodes inferred its identity from keyspaces, read keys, token prefixes and the id's spelling, all of which can change between runs.
   About 38 bugs followed, and one file grew from 146 lines to 1,070. A name is now an id and an outcome key. [Source](../decisions/exactly-once.md#problem)
2. **A failed condition must end an attempt, not the id.** When it used up the id, helpers committed under `ID.N`. A lookup of `ID` found nothing, and a plain resend charged the fee again.
   [Source](../decisions/client-transaction-names.md#problem)
3. **Store the mutated keys with the outcome.** That was first rejected as a cost on every commit for a rare event. Without the keys a restore could not update an outcome, so a resend had to trace
   the ancestry of all restores. [The rejection](../decisions/restore-resends.md#options), [its reversal](../decisions/exactly-once.md#problem)
4. **Count the syncs that a reply waits for.** With a prepare in each volume, six keys waited for 24 syncs. One log per coordinator needs four, and committed 36,000 tx/s against 25,700 on 48 machines.
   [Source](../decisions/commit-log.md#on-48-machines-2027-01-08)
5. **A shared log is a shared dependency.** Every new owner had to ask every commit log, so one log's four disks failed 34.9% of the transactions. Excluding the dead log, the planned cure, left 28.2%.
   Also recovering it from its nodes' memory left none. [Source](../decisions/dead-commit-log.md#problem)
6. **With commuting adds, a version does not identify a value.** A copy can hold the add of version 7 without that of version 5, and a condition on 7 passes. Each new read path needed a rule for this:
   [early unlocking](../decisions/commit-protocol.md#wrong-turns), [batch reads](../decisions/transaction-ids.md#a-version-that-named-two-values), [the nearest copy](../decisions/nearest-copy.md#two-things-that-we-had-wrong).
7. **A lock held across the link bounds a hot key's rate.** Twinstore stopped at 820 tx/s and PostgreSQL at 616. Letting puts commute is wrong without synchronized clocks. Releasing a key to unconditional
   overwrites at the lock point reached 3,240 in its first run. [Source](../decisions/hot-keys.md)
8. **Promise a durability label that is true, not one that repeats.** Giving every resend the first reply's label cost a second sync in each commit. A lower bound needs one. [Source](../decisions/one-sync.md#problem)
9. **Give a new kind of condition a form that old servers refuse.** An earlier node ignores unknown fields, and would have committed without checking a new list of ranges. It refuses a condition without a key.
   [Source](../decisions/range-conditions.md#what-a-range-condition-says)
