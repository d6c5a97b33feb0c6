# A realistic benchmark beside the plain one

## Problem

The comparison with PostgreSQL had no conditions and no lookups, and its data fitted the caches. PostgreSQL's clients sat beside its primary, Twinstore's reached both sites without the link, and no step included a checkpoint.
Tuning to it could have favoured what no registry does. The generator also had to keep up with a server that was to become 2.5 times faster.

## Choices

| Question | Options | Choice |
|---|---|---|
| Conditions in PostgreSQL | `SELECT FOR UPDATE` in a transaction holds locks across the client's round trips. `SERIALIZABLE` adds predicate locks. | One upsert that compares a version in each locked row, and raises an exception on a conflict. It has one round trip, as Twinstore's commit does. The others were not measured. |
| PostgreSQL's reads at the second site | A standby is stale unless commits wait for `remote_apply`. | The primary, across the link. All copies share the same cores, so reading standbys would save latency and no CPU. |
| Clients across the link | A delay inside the generator, or a relay | The link emulator's relay, which both systems already use. It costs about 55 us a transaction. |
| Larger than the caches | Ten million keys and more take minutes to load for each run. | Four million, with 1.5 GiB of caches and buffers for either system. **The kernel's page cache still holds everything,** so a miss costs CPU and no device read. |
| The checkpoint | One at the start of a step, or a timer | `checkpoint_timeout = 60s`, so each confirmation includes one. That is more often than an operator would choose, but far fewer updates then write a full page than with 30 TB. |
| Checking conditions | A history and its checker take 1 KB a transaction. | For each key, the value that its last conditional commit replaced. Two commits that replace one value are a lost update. It misses a condition that ignores an unconditional write. |

PostgreSQL still stores no exactly-once outcome, and runs no failover manager.

## The generator and the link

| On 6 nodes, with 2 cores for the generator and 1 for the link | Generator, us | Link, us | Cores at 40,000 tx/s (est.) |
|---|---|---|---|
| Plain, 15,000 tx/s | 84 | 42 | 5 |
| Realistic, 10,000 tx/s | 125 | 99 | 9 |

- The estimate did not hold [on another machine](../measurements/commit-path-against-postgresql.md), where the two cost four times as much.
- The first ceiling was no CPU: each thread had at most 32 requests in flight to a node. Two threads and six nodes stopped at about 18,000 tx/s. The limit is now 128.
- The link is 83% kernel time, one receive and one send per message, and the generator's profile is flat. We guessed that polling the link's sockets on a timer would help, but wake-ups are at most a fifth of it, and it would blur the delay. It was not built.
- The realistic case would fill the link's four cores while the generator left three of its eight idle, so they now share all twelve.
- A failing step used to run to its end, and left a backlog. It now ends once 1.1% of its planned arrivals are late, typically after 0.4 to 2 s, so the search can grow by 50% instead of 30%.

## Four nodes a site

`drill small-sites` is the gate: 2,000 tx/s, 20,000 lookups a second, 10 MB/s of photos and 20,000 connections, through a site's loss and return. It needs 41,000 open files, and our machines allow 20,000 for a process.
So these figures come from three workload processes with the same traffic, driven by `bench/machines/run_phases.py`. On 02237f9, the servers and the link had 6 cores, and the generators 6. One run; all three histories were valid.

| Phase | Transactions: p50 / p99, ms; failed | Lookups: p50 / p99, ms; failed |
|---|---|---|
| Healthy | 16 / 51; 0 | 1.2 / 15; 0 |
| The 5 s after the loss | 1,250 / failed; 490 | 233 / failed; 1,575 |
| South alone | 7.6 / 107; 0 | 0.5 / 21; 0 |
| North returns, 24 s | 131 / 1,130; 2,420 | 23 / 400; 10,897 |
| Restored | 17 / 132; 0 | 1.5 / 27; 0 |

The steady phases meet the gate, and **the loss and the return miss it.** The longest service gap was 4.4 s. South's four loops are 80% busy when alone, and 99% while up to 10,000 clients open TLS connections to them; so are the generators' threads.
A first run with four generator threads never recovered from the loss. With six it did, so that was the generators' collapse.
