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

**Fix.** The timestamps agree although the wall clocks do not. Heartbeats and their round trips bound each peer's clock, and so the median.
Within those bounds, all nodes follow the latest time in use (Lamport's rule for physical clocks). While timestamps are ahead of the median, after a step back, they advance at a tenth of real time instead of standing still.
Two nodes then differ by less than a message between them takes.

**Failed attempt.** Each node first kept one estimate per peer, clamped to the round trip, and used their median. Nodes of one site then differed by up to half a round trip of the link, which is more than a commit takes while the other site is down.
A model that tested the fix found that in 26 of 2,237 scans. `SiteClockSkewTest` fails with that version.

**Test.** `ClockSkewTest.LaterCommitHasAHigherVersion`, for 1 to 6 stepped clocks and across restarts. Without the fix it fails for 1 to 4 clocks that are 100 ms ahead, and for a step back of most clocks. The original script, with one clock 100 ms ahead, passes.

**Cost.** After a step back of S seconds, versions need 1.1 S instead of S to match the time again.

With one clock 100 ms ahead, none of 3,557 scans showed the bug. `bug-E9-scan-during-clock-jump.md` covers a jump of the median.
