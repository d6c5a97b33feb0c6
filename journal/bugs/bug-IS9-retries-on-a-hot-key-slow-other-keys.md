# IS9: retries of conditional commits on one key slow other keys

Model-written. Found by a model-written benchmark on Zipf keys.

**Symptom.** A key takes about 100 conditional writes a second. Beyond that, the failed writers retry at once, and transactions without that key slow down too.

**Cause.** Each doomed attempt locks its other keys for a round trip, and then stores its failure in a commit log. Nothing bounded the rate of those attempts.

**Fix.** The owner again [spaces the failure replies](../decisions/hot-key-coordination.md#conditions) of a key that is being written, at two per lock period.
That had been removed because a delayed reply kept its slot ([OT13](bug-OT13-paced-failures-pass-for-a-backlog.md)). The coordinator now tells the entry node when the delay begins, and the request leaves its window and its office's share at that moment.
A coordinator delays only the requests of an entry node that knows this notice, and only those with a condition on an existing record.

| Option not built | Obstacle |
|---|---|
| Limit the key's attempts before their start | A condition grows stale while it waits, so most admitted attempts would fail. |
| Store the failure at once, and delay the reply at the entry node | A hedge fetches the stored outcome after 300 ms. |
| Lock the hot key first | It spares the other keys, but not the CPUs, and lengthens the hot key's lock period. |
| A delay that the client follows | It needs a new field in the API and in four clients. |

**Result.** In the test, 100 clients failed 10,476 times in 2 s before, and 530 times after. One reader of their other keys finished 427 reads before, and 511 after.
On four real nodes with 1,000 conditional transactions a second on Zipf keys, three alternating runs committed 322, 320 and 300 a second before, and 525, 554 and 471 after.
The median commit fell from 53 to 62 ms to 10 to 14, and the conflicts per commit from 16 to 0.9. The machine's load average was near 80.

**Cost.** The key itself committed 248 times instead of 350 in that test, whose computation is free. A failure reply waits for up to about a third of the timeout, keeps its connection meanwhile, and lists at most three conflicts.
In those runs the waiting replies filled the generator's pool of connections, and the p99 of its reads rose from 0.1 to 0.3 s to 1.3 to 1.5 s.
Conditional writes beyond the key's limit still fail, since each must see its predecessor.

**Tests.** `HotKeyTest.IS9RetriesOnAHotKeyLeaveTheirOtherKeysUnlocked` and `OverloadedKeyTest.OT13DelayedRepliesToFailedConditionsDelayNoOtherCommit`.
