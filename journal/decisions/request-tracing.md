# Who did it, and where load comes from

Model-written.

## Problem

A change stored only its caller's own id, refusals left no line, and each node's read log stood alone. With 99.3% of commits failing their condition on one key, the dashboard said "Error rate 0%".

## Where the author is stored

| Option | Verdict |
|---|---|
| In the record's cell | Every record grows for good, and only the last writer is known. |
| In the outcome | One volume has it, so a feed would need a lookup per transaction, and it expires after a day. |
| A token's number instead of its name | It saves about 6 bytes, and needs a table of every token that ever existed, also in backups. |
| **Beside the transaction id, in the logs** | Chosen. `office17` and `clerk 0412` take 22 bytes in the commit log and in each volume written. |

The actor is a header, so reads have one too, and it stays out of the request's hash.

Even 8 bytes moved one simulated test: `StormAt5x`, in which refusals take most of one CPU, went from a goodput share of 0.20 to 0.13, and to 0.04 with an actor, against its floor of 0.15. The new admission control then replaced that test.

## One key's readers and writers

| Source of the changes | Verdict |
|---|---|
| The volume's retained log | Exact, but it lasts hours to days, and one key would mean reading gigabytes on disks that serve counters. |
| The continuous backup | Exact, and `backup history` does it. It needs the backup's key, and has no reads. |
| **The read log, with changed keys** | Chosen. A blind write does not wait for its line, so it costs no latency and can be missed in a crash. |

The command asks each node directly, so there is no peer message, and a missing node is named. A search shares the thread that appends, and a reply fails after 1 s without its line, so a call reads 1 MiB.
Its cursor is an inode and an offset, because a rotation changes the names. A first version missed aggregates, whose reply has no key and can be one record's value.

## Counting

| Option | Verdict |
|---|---|
| Sampling one request in n | Cheap, but at 20 requests a second it says nothing for minutes. |
| Space-Saving with a heap | Logarithmic, with a map lookup and an allocation for most keys of a uniform load. Not built. |
| Count at the owners | It would see lock waits, but not offices, and it adds work to every volume of a transaction. |
| **Misra-Gries in buckets of one cache line, at the node that received the request** | Chosen. [0.5 to 1.5 us a request](../measurements/performance-before-0.3.md#request-tracing). Among a million names, it finds all ten that have 0.2% each. |

Conflicts have their own sketch, so that reads cannot displace them. Waiting for locks is not counted by key; it shows as the stage `lock` of slow requests.

A commit's version minus its age would give the lock time without a new field. But hybrid clocks slow down after a jump, and a failed condition has no version, so the coordinator reports a duration.

## What the browser showed

The longer version string ran over the next panel, and a table of slow requests did not fit a phone, so it became a list. A commit whose condition failed named "volume 0", because only approving votes were recorded.

## The figures of `twinstore load`

This describes release 0.3.0. It stood in `docs/monitoring.md`, which keeps only what an operator acts on.

| Figure | Meaning |
|---|---|
| Office | The token's office, else the `Twinstore-Office` header, else the token's name. Offices rank by requests plus operations plus units of 4 KiB, so scans count by their size. |
| Hot key | Reads are `Get` keys and conditions, and writes are mutations, committed or not. Of a list of over 8, evenly spaced ones count. Scans, and requests that are refused before their body is read, name no key. |
| Contended key | Failed conditions. Transactions that wait for each other's locks show as a hot key, and as slow requests with a long `lock` stage. |
| Accuracy | The commit rates are exact. Each node counts 1,024 offices and 1,024 keys at a time, so the other rates are lower bounds: one may lack about 0.1% of its node's total. |
