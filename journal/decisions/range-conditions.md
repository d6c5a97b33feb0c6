# Range conditions and transaction functions

Model-written.

## Problem

A `search` inside the transaction helper was not validated, so a trial application renewed a licence that had a hold. The documented guard record works only if every writer remembers it.
The helper also needed all keys first, so a title transfer took two retry loops.

## What a range condition says

| Option | Verdict |
|---|---|
| A digest of the range's keys and versions | The request is small. But each client must compute it or get it from a snapshot scan, a failure names no record, and the owner reads the whole range. |
| A count, beside a condition on each record | Exact, but the count adds nothing. |
| **Every key without a condition of its own is absent** | Chosen. "No holds" needs no scan first. A phantom is an ordinary conflict with version 0, so stored failures, resends and the history checker needed no new case. The owner reads one key more than there are conditions. The scan needs no snapshot, so a [copy](nearest-copy.md) can serve it. |

The range is a form of `Condition`, not a new list. An earlier node ignores unknown fields, and would have committed without the check; it refuses a condition without a key.

The price is a rule for clients: a condition on a key exempts it from the range, so the first read of a key, also as absent from a range, must count for the whole run (R4).

## The lock

| Option | Verdict |
|---|---|
| An intention lock on the tag, taken by every writer | Each plain commit pays for a second lock, and any write of a customer conflicts with any scan of it. Counters could not share a box of plates. |
| An interval tree beside the key queues | Wound-wait, followers of hot keys and ordered adds would each need a second implementation. |
| **The range request joins the queue of each key in its range** | Chosen: the existing ones when it arrives, and each new one as its first entry. No other rule of the lock table changed. |

A test runs 50,000 random steps against a table that gets a shared lock on every key, and requires equal grants and wounds. Locking and releasing two plain keys took 180, 188 and 185 ns before, and 189, 191 and 190 ns after.

We expected the recovery after an owner's loss to be hard. It needed nothing: the range's volume is a participant, so L1 and L2 void its vote like any other, and nothing of a condition is logged.

The check takes no store snapshot, which would wait for the disk's write queue. Under the lock a write can only move from memory to the store, so it collects memory first (R2).

## What testing found

- **The first random workload missed a planted bug** in 120 seeds: a lock that ignores keys used after it. Two transactions must reach two volumes in opposite orders, within one link delay.
  Keys that are inserted only once did not help. Clients that start together on empty ranges did: 4 of 120 seeds fail, and so does `TransactionWorkloadTest`.
- **Taking the first record of a queue cost 17 ms instead of 9.4.** Buffered deletions hid each page of six stored cells, and each empty page crossed the link. The owner now reads on, with growing pages.

## Smaller traps

| Trap | Change | Rejected |
|---|---|---|
| Two adds to one key were refused | The node sums them. | Applying any mutations of a key in order: an add's result after a later put has no clear meaning. |
| A scan aborted if its loop took 60 ms a record | `renewSnapshot`, which clients send in the background | A longer lease, which makes every abandoned scan hold space longer |
| A function's default outcome key | With a caller's id, the key is required. | The first key read or written, which can differ in a rerun |

## Lookups

Police lookups either competed with counters or were shed with batch work. A fourth priority would have changed tokens, queues and four clients. A token that cannot write already identifies a lookup.
The simulator had four nodes whose CPUs serve about 55 transactions a second. The figures are of seconds 2 to 6, for three seeds.

| Load per second | Measure | With a writer's token | With a reader's |
|---|---|---|---|
| 400 transactions, 30 lookups | Failed lookups | 32%; 33%; 27% | 0; 0; 0 |
| 30 transactions, 10,000 lookups | Failed transactions | 25%; 0; 3% | 0; 0; 0 |
| | Their p90, ms | Failed; 1,470; 1,946 | 546; 574; 642 |
| | Lookups served per second | 2,934; 3,065; 2,602 | 2,122; 2,060; 1,732 |
| 30 transactions, 3,000 lookups | Lookups served per second | 3,002; 2,988; 3,002 | 2,944; **1,322**; 3,002 |

The last row is the cost: near the capacity, the limit can refuse lookups that would have fitted. Waiting for proof of saturation, or lowering the limit over 1 or 2 s instead of 250 ms, failed up to a third of the transactions.
Without resuming at 60% of the earlier rate, lookups fell to 285 a second. A guaranteed share of one lookup per four requests still failed 19% of them in the first row. This was not measured on real processes.
