# A hung read log leaves reads and large commits unanswered, with status OK

Model-written. Found by a model that tested tokens and input limits. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/guards/read-log-hang.py`. No fix has been merged.

**Promises:** A2, X11, M6.

**Steps:** set `audit.read_log`. Make its file block, as on a hung disk or NFS mount (the script uses a FIFO without a reader). Send a `Get`, then a `Commit` of 100 KB.

**Got:** neither gets any reply in 10 s (deadline 3 s). Status: `HEALTH_OK`, "Counters are being served".
**Expected:** `unavailable` for the read by its deadline; the commit discloses nothing and should succeed.

**Repeats:** 3 of 3. Control (regular file): both answered in 20 ms.

**Cause:** `ReadLog` (`read_log.cc:68-96`) has no deadline. It appends on the single counter worker thread (`event_loop.cc:308`), which also decodes and encodes every counter message over 64 KiB (`rpc_call.cc:37,79`), so these hang too.

**Same mistake:** waiting replies are outside the memory budget (A25): 800 Gets of 2 MB took the node to 1,705 MiB, against 426 MiB with a working log (one run). By reading, `RpcCall` has no deadline while it waits for any worker.
