# A model of exactly once in the random workload

Model-written, by a model that wrote neither the server's nor the clients' side of the rule.

## Problem

About 38 bugs concerned transaction ids, and no seed had found one of them: the random workload had no transaction helpers, tokens with prefixes or restores.
Each was found by reading, got a patch and a scripted test, and the patch caused the next. The new rule needed a check that does not depend on someone thinking of the case.

## Running the real restore

The restore is blocking code: `std::async`, futures, a condition variable, sleeps and clocks.

| Option | Verdict |
|---|---|
| A driver of the restore's protocol, written for the simulator | Rejected on paper. It would test the server only. Both bugs below were in the backup's and the restore's client. |
| An executor interface through the importer, the restore and the backup | Rejected on paper: it changes much production code for a test, and each later thread must remember it. |
| The linker wraps 12 functions; real threads take turns through semaphores | Deterministic at the first try. But each turn waits for the kernel's scheduler: 300 seeds took 229 s on 16 jobs at idle priority, with a load average over 300. |
| **The same, with fibers** | 200 seeds in 16 s on 4 cores at normal priority. The two runs differ in priority and in the number of restores, so they do not measure the gain alone. No kernel thread is involved any more. |

The production code gained one constructor, `BlockingClient(Client&)`. The price is a list of libstdc++ symbols. A blocking call that is missing from it hangs a seed, which the runner reports.

## The oracle

| Option | Verdict |
|---|---|
| Replies only, with every state that overlapping restores allow | On paper it permits nearly any reply during a restore, which is where the bugs are. |
| Read the stored outcomes | It would repeat the implementation, and could not run on the old code. |
| **Keys that belong to one transaction, with values that name the variant, and the writes of the commit logs** | The true state of each transaction at each moment, without a word about cells. A final read checks the replay itself. |

It cannot see a delete, or a record that several transactions write, because there a value does not tell which writes are in effect. `tests/api/` covers those with scripted and seeded tests.
`failed_precondition` is accepted loosely: after a restore that keeps records, or from a backup that overlapped any restore, and for a transaction that has committed twice.

## On the old code

With the node and the helper of 160e5a6, only the helper could be run, and only "no commit while an earlier one is in effect" checked. 19 of seeds 1 to 200 failed, of 60 that have the workload.
The first was **seed 10, the third with the workload**, and it is C35:

```text
exactly once: (once3-, north/once/0/003): variant 0 committed at 3.205244 s with version 1800000003205123,
but variant 1 was still in effect in north/once/3/003
```

The first run's token could write `north/` and `state/once/2/`, and the rerun's `north/once/0/` and `south/once/1/`. No restore had begun. The other 18 were not classified.

## On the new code

| Found by | Bug | Fix |
|---|---|---|
| 2 of the first 60 seeds with the workload | **Applied twice.** A backup took its records' snapshot, a restore then reverted a transaction, and the backup took its outcomes' snapshot. Restoring that backup brought back the record and freed the name. | A backup starts again if a restore stored its final states after the records' snapshot. |
| 1 of 800 | **A reverted write was reported as committed.** A restore of all keys marked one keyspace's copy of an outcome, and was replaced. The next restore saw that copy as marked, and left the cell of the name alone. | All cells of a commit change in one transaction. |
| 1 of 20,000 seeds | **Open, harmless.** A cut-off former owner refused a commit because of a restore that had succeeded 1.3 s earlier. Nothing was applied. The owner and its commit log must both be in the cut-off site alone. | None. The vote should wait for a lease. A bare refusal would loop, because the coordinator retries without a delay. The model still reports it. |

The first two are wrong only where two operations overlap, and the five rules on paper mention neither.

Three answers surprised the model, which was then **relaxed to allow them**. After the first two, it no longer checks that a failed attempt never commits, so a delayed copy may run, once. docs/api.md states that limit.

- After a commit is reverted, an earlier failure can remain under a second name, so a resend is told to use a later attempt.
- A restore that marks a commit as uncertain replaces a later failure, even if it never writes a record.
- A lookup by mutated key is refused as ambiguous if one transaction has used both a plain `Commit` and an outcome key.

## The model's own mistakes

- It ordered writes by the time of their first sync. A put without a condition can be synced before the transaction that it follows, so a true condition looked false. Conditions are now judged by version.
- It counted a record that one disk had synced and a later epoch excluded, in a commit log that then waited for a destroyed site. 2 of 6,000 seeds reported a second commit.
- The first expiry seeds expired almost nothing during the faults, because the controller takes samples only at its planning interval. A planted early expiry passed 500 seeds, and showed that.

## Cost and coverage

With the workload in three seeds of ten, 200 seeds took 59, 72 and 56 s of CPU against 50, 44 and 42 s for 160e5a6 (alternated, on a busy machine; other changes are included).
Mixing it into the existing seeds also changed what they do, and took the history workload from three regression seeds. So it now runs only from seed 1,000,000, and `make test` has 80 of those.
The seed numbers in this file are from the earlier mixture.

| Run, after both fixes | Result |
|---|---|
| Seeds 1,000,000 to 1,019,999, three in ten with the workload, before backups had the repository format | 1 failed: the open case above |
| 6,000 seeds that all have the workload | 2 failed, both through the model's mistake about an excluded record |

The first planted removals took between 1 and 170 seeds each. The rarest was a replaced restore that goes on writing.

## The rules in release 0.3.0

[docs/simulation.md](../../docs/simulation.md) summarizes these rules. The constants and exceptions are kept here.

### What a seed does

1. Start 2 to 4 nodes per site with 1 or 2 disks each, 1 or 2 copies per site, 1 to 6 volumes and five controllers.
   From seed 4,000,000, a third have seven, and in another third an operator adds, moves and removes controllers and pins their quorum amid the faults.
   From seed 8,500,000, 3 in 11 have up to 3 nodes on a machine, which usually fail together, and an operator suspends and splits machines. No volume may count as fully redundant with one machine in a site.
   From seed 8,000,000, half of them [split](../../docs/growth.md) keyspaces amid the faults.
   Three seeds in four commit through partners. One in five limits commit logs and volumes to a few kilobytes of waiting writes. From seed 1,000,000, two in five [stage](../../docs/architecture.md#large-values) even small values.
2. For 4 to 14 simulated seconds, run 3 to 8 clients on a few hot keys under overlapping faults. The clients get, put,
   delete, add, check conditions, transfer, scan, resend old transactions, and call `GetTransaction` and `GetStatus`.
   From seed 1,000,000, odd seeds add the [exactly-once workload](../../docs/simulation.md#exactly-once), and even ones run only that.
   From seed 8,000,000, odd seeds also run transaction functions that get and scan a few tags, and reports on shared snapshots.
   From seed 9,000,000, two in three send half of their commits as bulk loads.
3. Heal everything, and [declare destroyed data lost](../../docs/maintenance.md#declare-disks-lost) where a volume has one reopened copy left. Require progress, full redundancy, `HEALTH_OK` and identical replicas.
4. In a quarter of the seeds, add one lasting fault, such as a lost site, and require a commit within 30 s.
   In 3%, move every volume about 140 times while no disk flushes, and require recovery from a blackout.
5. Read every key, and run the history checker.

About one seed in eight destroys a site amid other faults, so writes may have been acknowledged in that site alone. If full
redundancy then does not return within 30 s of healing, steps 3 and 4 are skipped, and reads in step 5 may fail. Every other check stays on.

### The exactly-once workload

Seeds from 1,000,000 run each of their transactions many times, and check every answer against the [rule for transaction ids](../../docs/api.md#transaction-ids).

| Part | What varies |
|---|---|
| Name | An outcome key of the application's or the library's choice, or the keyspace. Some transactions share an id or an outcome key. |
| Rerun | Three variants of the mutations, over one to three keyspaces; plain commits and the transaction helper, whose function may fail; old and new attempt numbers; six tokens with different prefixes |
| Other calls | Lookups by name and by mutated key, aborts, undos, and copies of requests that arrive up to 4 s late |
| Backups and restores | Of a prefix, a key range, a keyspace or everything; replacing or keeping records; in parallel, paused, killed and repeated |
| Expiry | In multiples of 4, a day lasts 4.3 s, and two disks in three drop expired outcomes. |

`sim/exactly_once_model.h` reads no stored outcome. Each transaction has its own keys, and a key's value names the variant that wrote it, so the writes in the commit logs
give each transaction's true state at every moment. A commit must find none of its earlier writes in effect, and a reply must be true at some moment of its call.
`failed_precondition` needs a cause, such as a partial or unfinished restore. After healing, every interrupted restore must complete.
