# Each client ranks the nodes at random, and probes after two silent attempts

Model-written. [One retry policy](client-retry-policy.md) has since replaced the probing, and kept the ranking. It concerns the Python and TypeScript clients. The C++ client sends to each key's owner and draws among equals for every call, so it was spread already; a test now says so.

## Spreading

After a failure a client moved to the next URL of `client.json`, and stayed. Each restart merged two groups, so after a rolling restart of six nodes one admitted 100% of 48 clients' requests, under `HEALTH_OK`.

| Option | Result |
|---|---|
| A random successor | Not built. The node that restarts last still ends with no clients, and an added node never gets any. |
| Draw again every 10 s | Not built. 3,800 counters would make 380 handshakes a second for ever, keep idle connections to 24 nodes each, and keep drawing a dead node. |
| A random ranking per client; return to the first node when it answers the periodic fetch of the routes | Chosen. A failed node's clients scatter, and exactly those return. An added node takes its share, and nobody else moves. A healthy cluster sees no extra request. |

With the ranking, the same rolling restart on a lab leaves the busiest node below the script's limit of 60%. In the mock tests, each of 200 clients ends on the node where it began.

## Probing

A call probed all URLs if no handshake had completed, if three attempts were in flight, or if the budget was empty: three conditions from three fixes. The third attempt came after six hedge delays,
which follow the mean latency, so above 110 ms the default timeout ended first. Now there is one condition: two attempts are unanswered, the later for 300 ms. A probe costs no handshake, so it need not wait longer on a slow link.

With a mean latency of 150 ms, a paused site and one silent URL, 5 of 12 first calls failed before and 0 of 12 after (one run each). The TypeScript agent no longer tracks handshakes.
The cost: a client whose call is caught in a failover now usually probes, which is one empty TCP connection to each node, at most every 10 s.

## Not ended: hedges of slow TypeScript uploads

The same rule could replace the timer for uploads: resend only if the node misses a probe that another answers. But a node that is cut off from the other site answers probes, so a photo would wait
there for its whole timeout during a link cut. That trades a rare slow-link failure for one in the main failure case, so it was not built.
