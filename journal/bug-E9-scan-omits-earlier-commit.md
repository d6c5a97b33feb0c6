# Under clock skew a scan omits an earlier commit

Model-written. Found by a model that tested earlier suspicions. Line numbers are those of commit d791b1c.

**Promises:** G10, G14 (whose conditions admit it).

**Steps:** One node's clock is 100 ms ahead. A client writes N to one key, and after the reply to a second key. Another writes photos. Scan repeatedly.

**Got:** 3 to 5% of scans show second > first.

**Expected:** None; the control had 0 of 4,197.

**Repeated:** 3 of 3. Control: exit 0.

**Cause:** `src/transaction/owner_snapshot_set.cc:18,101`: the snapshot closes at the fastest clock, so a slower node's later commit falls below it until a heartbeat arrives.

**Why the scan protocol cannot fix it.** A snapshot is the commits up to a timestamp. Two writers can talk outside the store, so a cut that no write waits for is right only if timestamps follow real time
(the SNOW result for read-only transactions). Making writes wait between the rounds would stall every counter in the range behind the slowest owner, at batch priority. That was not built.

**Fix.** The timestamps agree although the wall clocks do not. Each node bounds a peer's clock by a heartbeat's round trip, and uses the median of those estimates, never its own clock.
If the two middle clocks differ, all nodes follow the latest time in use between them. While timestamps are ahead of the median, after a step back, they advance at a tenth of real time instead of standing still.
Nodes then differ by at most a round trip, and a commit takes longer than that.

**Test.** `ClockSkewTest.LaterCommitHasAHigherVersion`, for 1 to 6 stepped clocks and across restarts. Without the fix it fails for 1 to 4 clocks that are 100 ms ahead, and for a step back of most clocks. The original script, with one clock 100 ms ahead, passes.

**Cost.** After a step back of S seconds, versions need 1.1 S instead of S to match the time again.

**What remains, by reading.** Nodes learn of a jump of the median up to two heartbeats apart, and a scan in that period could still show the bug. With all clocks jumping by 1 s three times a second,
none of 7,385 scans did, so no test shows it. With one clock 100 ms ahead, none of 3,557 did.
