# Reads from the nearest copy

Model-written.

## Problem

A transaction that reads as it goes pays one link round trip for each read of the other site's records. With two reads and a 4 ms link, that was 8 of its 14 ms.

## Options

| Option | Verdict |
|---|---|
| Linearizable reads from copies | Every write must invalidate a copy before its reply, and copies need leases. Not built. |
| The client sends the version of its last commit | A busy client would never use a copy, and four libraries would need the rule. Not built. |
| **Any in-sync copy answers from what it has applied, and the commit validates** | Chosen. Only a function's first run does so, which rules out a livelock. |

## Two things that we had wrong

- **A version does not always identify a value.** Adds commit out of timestamp order, and a record keeps the highest version. A copy can hold version 7 without the add of version 5, and the condition on 7 would pass.
  Conditions could carry the integer, but every client would have to know that. Instead the copy uses the bound on later commits that the log has for the change feed (R3).
- **A copy lags by up to 560 ms, not 60.** On a quiet volume it learns only after 500 ms that its last entry has committed. It has the entry, though, so it searches it for the key's bytes.

## Each rule's own gain

Reruns per 100 transactions of clients in the south, while as many in the north use the same keys. One run of 8 s each, on four nodes of a busy machine, at 400 tx/s; the queue at 80 tx/s.

| Rules that send a read to the owner | Zipf 0.9, 20,000 keys | 400 keys | Each client takes from its own queue |
|---|---|---|---|
| None (5 s) | 16.5 | 9.4 | 93 |
| Unapplied entries name the key | 4.3 | 4.2 | 6.8 |
| **That, and the node has just handled a write of the tag** | 2.1 | 2.0 | 0 |
| Both, and the record is under 200 ms old | 1.5 | 2.1 | 0 |
| The last two only | 3.6 | 4.4 | 1.6 |
| Always the owner | 1.2 | 0.2 | |

The rule on the record's age was built first (29f58db5), with 1 s. It raised the median on 400 keys from 5.5 to 11.2 ms. With 200 ms it changed no percentile beyond the noise, and it is deleted.

## Result

[performance-before-0.3.md](../measurements/performance-before-0.3.md#transaction-functions) has the alternating runs: the median falls from 13.8 to 5.8 ms, which equals that of the site's own records, and hot keys keep their p99.

It saves no processor time, and can cost a disk read: the owner still reads the record's head for the condition, and its cache is no longer warm from the read. On a disk that is slower than the link, two reads lose to one round trip,
so the copy then refuses. That rule is from arithmetic, and was not measured. The helper that takes its keys in advance still reads owners, because its function may remove conditions.
