# Stalled report uploads get counters refused, and status does not show it

Model-written. Found by a model that tested tokens and input limits. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/guards/declared-bodies-refuse-counters.py`. No fix has been merged.

**Promises:** A21 (reports are refused first), M7 and M3 (any refusal is reported).

**Steps:** a reader token limited to `report` sends request heads to one node, and no body bytes: 16 declaring 16 MiB, 128 of 1 MiB, 2,048 of 64 KiB.

**Got:** after only 16 heads, a counter commit of 1.1 MB gets 429. After all of them, every small counter commit to that node gets 429 (141 of 141) while they stall. Status says `HEALTH_OK`, `refusedCount` 0, "Counters are being served".
**Expected:** the reports are refused; any refused counter shows in status.

**Repeats:** 3 of 3. Control (`Content-Length: 100`): no failure.

**Cause:** `http_server_connection.cc:151,156` reserves the declared length, whatever the priority, and refuses before `accept_request`, so the admission counts never see the refusal.

**Same mistake (by reading):** line 187 for chunked bodies. `GET /healthz` with `Content-Length: 65536` reserves the same space without any token (line 98), so 8,192 such connections would refuse every request.
