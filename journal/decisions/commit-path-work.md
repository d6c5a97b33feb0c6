# Less work per commit, and no tick

Model-written. The transaction reads three keys and writes six of 300 bytes, with four copies, a 4 ms link and owners at both sites. Local figures are from a shared virtual machine whose speed varied by 30% between runs,
so each comparison ran at the same time or alternately.

## Problem

At 160e5a6 a transaction cost 1,000 us at the highest rate, which equalled PostgreSQL's. A study with 22 prototypes found a flat profile, and these gains on 8 cores:

| Prototype | Highest rate | us |
|---|---|---|
| Unchanged | 5,400 | 1,174 |
| A few coordinators per site, alone | 5,400 | 1,271 |
| A fixed tick and all tuning, including a hand-written cipher | 9,500 | 706 |
| The same with few coordinators | 10,500 | 617 |
| [One sequencer and one log](sequencer.md), without conditions, ids or failover | 16,000 | 350 |
| Estimated floor: RocksDB 116, HTTPS 27, reads 21, wake-ups 21, bytes 17, the rest 7 | | 210 |

## The fixed tick lost

A loop that polls once per tick batches its packets. Six nodes on eight cores, one run each, as us in the loops and p50 / p99 in ms:

| tx/s | No tick | 1 ms | 2 ms |
|---|---|---|---|
| 8,000 | 514; 14.9 / 21 | 405; 25.8 / 35 | 355; 37.3 / 52 |
| 11,000 | 420; 18.2 / 28 | 352; 30.6 / 45 | 326; 46.5 / 391 |
| 13,000 | 390; 24.6 / 45 | 335; 42.9 / 395 | 325; overloaded |

A read and a commit pass about ten loops, and each adds about one tick. A loop without a tick batches by itself as it fills: its turns grow just enough. The tick saves processor time that nobody needs at that rate,
and lowers the highest rate with a p99 under 50 ms. The generator allowed only 576 requests in flight, which worsens the tick's two last rows but not its medians.
The prototypes gained because their slower machine was short of cores. There is no tick; it was ten lines at the end of `EventLoop::State::run_turn()`, and was never committed.

Few coordinators were not built either. HTTP and coordination are about 45% of the loops' work, so four coordinators would saturate at about 22,000 tx/s (estimated), and the loop is already the ceiling.

## What was removed

| Change | Own gain, us per transaction | Method |
|---|---|---|
| Frequent messages are filled and parsed in reused objects. The commit log keeps no second copy of a record. Lock queues hold their keys inline. Timeouts use the task's start time. | 16 of 337 in the loops (5%) | Two labs at once on the same cores, both polling every 2 ms; three steps |
| Cell writes are appended to flat lists, which only an owner indexes | 5.5 in a member's apply (9.9 to 4.4), and 56 of 459 allocations | Profiles before and after; not timed alone |
| A read that waits for nothing creates no state | 4.3 (9.8 to 5.5) | The same |
| A volume proposes at 32 KiB, and at its own phase of 60 ms | Not measured alone. It bounds the apply that a lock can wait behind. | |
| A commit log checkpoints after 16 times its header's size, instead of 4 | Not measured alone; a quarter of the header bytes | Counted |

[Log writes](log-writes.md) and [the volume files](volume-files.md) have the other changes of the commit path.

## Wrong guesses

- The first row was expected to save 50 us. Allocations are cheap here; the time is in cache misses and cold code, spread over hundreds of functions, of which none takes over 4 us.
- CPU at a fixed rate showed no gain at all (478 against 479 us), because the loops spent the saving on smaller batches. Only a fixed polling period or the highest rate shows a saving.
- Huge pages for the heap gave 1%, not the 7 to 15% of an earlier machine.
- The longer checkpoint interval first depended on the last header's size, so a log that had once been large kept its released records for minutes. The simulator's convergence check found it.

## Not built

| Idea | Reason |
|---|---|
| A flat encoding of locks, votes and decisions | With reused objects, protobuf's own code takes about 9 us for the 24 messages (estimated), and a flat one would take 3. The simulator's faults select protobuf fields. |
| One lock message per node | With 12 nodes, a fifth of the volumes of a transaction share a node; with 48, a twentieth. Messages already share packets. |
| Logging a small value once | Bytes cost about 70 us: 22 KB are encrypted, copied and decrypted. The commit log's four copies make the reply wait for 4 syncs instead of 24, and the feed, salvage and catch-up read values from the volumes' logs. [Large values](staged-values.md) are written once. |
| Keeping unknown fields of a request | Discarding them takes 28 allocations, but keeps them out of every log. |

## What is left

Six nodes at 20,000 tx/s, just past saturation: 279 us in the loops and 79 in other threads.

| Part of the loops | us |
|---|---|
| Twinstore, protobuf and the allocator; no function above 3.4 | 156 |
| Kernel, of which `send` is 26 | 45 |
| OpenSSL | 40 |
| libc, of which `memmove` is 18 | 29 |

The one loop per node is the ceiling, here and [on 48 machines](../measurements/where-the-time-goes.md). Profile-guided optimization and several loops per node are the remaining large steps.
A busy node also still delays a commit twice by up to 4 ms, once at the proposal and once at each member's sync.
