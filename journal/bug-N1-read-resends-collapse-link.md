# After North's disks fail, one short burst of photo reads keeps over half of the later ones failing

Model-written. Found by a model that tested the core under load. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/traffic/read_resends_collapse_link.py`. No fix has been merged.

**Promise:** B11, B14.

**Steps:** 100 Mb/s link. Fail North's disks. Read 300 KB records through North's nodes at half of the link's rate, with no client retries. Add 60 reads once (1.5 s of link time).

**Got:** 20 to 35 s after the burst, only 120 to 131 of 300 counter reads succeed, with no sign of recovery. Clients requested 258 MB; the link carried 502 MB.

**Expected:** the backlog drains in about 3 s.

**Repeated:** 3 of 3. Control (no burst): 300 of 300, and 260 MB carried for 240 MB.

**Cause (by reading):** the nodes make their own retry storm. `ReadCoordinator::send_parts` resends a read after 300 ms, 600 ms and then every second. `OwnerCall::needs_resend` (`owner_call.cc:29`) checks only the sender's outgoing data lane, but the backlog is in the replies. The owner forgets a read once its reply is queued (`read_server.cc:47`), so each resend queues the whole value again. Queued replies are also sent after their deadline.

**Same mistake (by reading):** `ScanCursor::tick` and `ChangeCoordinator::tick` repeat reads every second.
