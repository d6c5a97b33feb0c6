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

**Open.** A client still hedges an upload whose share of the link is under one TLS record in 300 ms. Two fixes were rejected without a trial. Without the hedge, a large upload could not leave a silent node. A probe of `/healthz` cannot tell a slow upload from a live node that is cut off from the others.

**Undone attempt.** On Linux, the client read each socket's send queue from `/proc/net/tcp`, and hedged only a stalled upload. The script passed. But a model that tested the change found that
25 concurrent uploads took 2.5 to 7.7 s of CPU instead of under 0.5 s, and that 2 to 6 of 25 concurrent uploads of 20 KB at 2 Mb/s were still hedged until they timed out.
