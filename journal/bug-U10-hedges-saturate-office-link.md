# Hedging made a photo unreadable on a slow office link

Model-written. Found by a model that tested the clients.

**How it showed.** On 6 Mb/s, every read and write of 1 MB timed out, although one attempt takes 1.9 s.

**Cause.** Hedges depended on elapsed time alone, and the copies shared the link. The C++ client's probe also waited behind the transfer, so the node seemed silent.

**Fix.** No attempt starts while another has transferred data within the hedge delay. Node.js does not show an upload's progress, so TypeScript allows for 2 Mb/s instead, up to two thirds of the timeout.

**Tests.** `test_transfer_in_progress_is_not_hedged`, "a transfer in progress is not hedged", `TransferInProgressIsNotResent` and `ClientReportsTheProgressOfLargeBodies`.

**Cost.** A node that transfers slowly but steadily is left only at the timeout. TypeScript resends 1 MB to the other site after 2 s instead of 0.4 s.

**Slower uploads.** TypeScript still hedged an upload that outlasted that allowance, and both copies timed out. `UploadMonitor` now reads the socket's send queue from `/proc/net/tcp` every 200 ms, and a hedge waits until the queue has been constant for as long as it had changed.
A fixed wait of 600 ms failed: a proxy acknowledged the last byte 3.5 s before it had forwarded it. A request over 16 KiB has one more header. The test is "an upload that outlasts the hedge delay is not hedged while it progresses".

**What remains.** Other systems have no such table, and keep the fixed allowance. Without the hedge, a large upload could not leave a silent node. A probe of `/healthz` cannot tell a slow upload from a live node that is cut off from the others.
