# Hedging made a photo unreadable on a slow office link

Model-written. Found by a model that tested the clients.

**How it showed.** On 6 Mb/s, every read and write of 1 MB timed out, although one attempt takes 1.9 s.

**Cause.** Hedges depended on elapsed time alone, and the copies shared the link. The C++ client's probe also waited behind the transfer, so the node seemed silent.

**Fix.** No attempt starts while another has transferred data within the hedge delay. Node.js does not show an upload's progress, so TypeScript allows for 2 Mb/s instead, up to two thirds of the timeout.

**Tests.** `test_transfer_in_progress_is_not_hedged`, "a transfer in progress is not hedged", `TransferInProgressIsNotResent` and `ClientReportsTheProgressOfLargeBodies`.

**Cost.** A node that transfers slowly but steadily is left only at the timeout. TypeScript resends 1 MB to the other site after 2 s instead of 0.4 s, and still hedges an upload that needs over two thirds of the timeout.

**Second fix.** With the header `Twinstore-Upload-Progress`, the node sends `100 Continue` every 100 ms while the body arrives. All four clients count that as progress, which also works behind a relay that buffers the body.
Tests: `ReportsTheProgressOfASlowUploadOnlyOnRequest`, "the node reports an upload that a relay has buffered", `test_upload_that_a_relay_has_buffered_is_not_hedged`, and the conformance test `test_slow_upload_that_a_relay_has_buffered_is_sent_once`.
The last showed that C++ had the bug too, behind a relay. Java needed [its own connections](../decisions/client-connection-pools.md), because `HttpClient` shows no interim response.

**Third fix: a link that many uploads share.** Three causes remained:

- The node reported only whole TLS records, and one took up to 1.6 s. It now reports any bytes. The head gets its own record, so that the reports start at once.
- Python read the reports only after its upload. It now counts their arrival while it waits to write.
- An attempt and its hedge both waited for a connection, and both were then sent. The bound on dials made that more likely. An attempt is now withdrawn if another has made progress since it started.

One process sent its uploads at once, through a relay that shared 2 Mb/s equally among the connections. One run each. C++ was checked only by the conformance tests.

| Uploads | Client | Before | With the bound on dials and the second fix | Now |
|---|---|---|---|---|
| 8 of 150 KB, timeout 10 s | All three | All time out | All time out | 4.9 s, 1.01 copies |
| 25 of 20 KB, timeout 5 s | Python | 4.9 s, 2.6 copies | 4.8 s, 2.5 | 2.6 s, 1.3 |
| | TypeScript | 4.3 s, 2.3 | 2 time out, 2.6 | 2.1 s, 1.1 |
| | Java | 4.1 s, 2.0 | 1 times out, 2.7 | 2.3 s, 1.1 |

Tests: `test_slow_upload_is_sent_once`, `test_upload_whose_hedge_also_waited_for_a_connection_is_sent_once`, and the relay's test at 30 KB/s. All three failed for all four clients before.
Cost: one more write for a body of 16 KiB or more in TypeScript. The node of a withdrawn attempt becomes suspect, like that of an overtaken one.

**Open.** A body under 16 KiB is not monitored: 100 uploads of 10 KB on that link were sent 1.9 to 2.0 times, and took 7 to 8 s instead of 4 (`test_small_upload_on_a_saturated_link_is_sent_once`, expected to fail). Monitoring them would delay the failover of ordinary commits, and a share of under one packet in 300 ms looks like a dead connection in any case.
A proxy that ends TLS forwards only whole records. Through the HAProxy example at 60 KB/s, where a record takes 270 ms, Python sent 1.55 copies and the others 1.01; at full speed all sent one.

**Rejected without a trial.** Without the hedge, a large upload could not leave a silent node. A probe of `/healthz` cannot tell a slow upload from a live node that is cut off from the others.

**Undone attempt.** On Linux, the client read each socket's send queue from `/proc/net/tcp`, and hedged only a stalled upload. The script passed. But a model that tested the change found that
25 concurrent uploads took 2.5 to 7.7 s of CPU instead of under 0.5 s, and that 2 to 6 of 25 concurrent uploads of 20 KB at 2 Mb/s were still hedged until they timed out.
