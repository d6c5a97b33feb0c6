# C87: replacing a volume's copies expired recent feed tokens

Model-written. Found by the [independent history check](../measurements/promise-check-4027901.md#findings), with one copy per site.

**Cause.** A copy that is built from a snapshot has no earlier entries, and a small volume is rebuilt within a second. Once both sites had such a copy, the controller deleted the former ones,
which alone had the entries of the last seconds. That takes two disk failures, or one rebuilt site if the other site then keeps its temporary second copy instead of the original.
The logs of the two runs do not show placements, so this cause is inferred from the code, and reproduced in the simulator.

**Fix.** Each member records since when it has logged every entry. Former full copies stay as stale copies, which the feed already reads, until an in-sync member has done so for 10 minutes.
A drain or a filling disk ends that at once.

The first version made a reader wait for a kept copy that lacked its position; `IsExactOrExpiresUnderRandomFaults` caught that. Such a copy now answers that it lacks the entries.
That rule also covered a copy on a failed disk, so a token expired that worked again once the disk had returned. The [release's history check](../measurements/promise-check-0.3.0.md) found it, and only an attached disk now gives that answer.

**Rejected.** Keeping the older of two surplus copies covers only the rebuilt site. Sending the log's tail with each snapshot costs link time in every rebuild, although large volumes do not need it.

**Cost.** A volume that rebuilds in under 10 minutes may keep further copies for that long. If such a copy's disk is dead, a reader that needs it gets `unavailable` meanwhile, until `disk declare-lost`.

**Test.** `SurvivesTheReplacementOfEveryMember`.
