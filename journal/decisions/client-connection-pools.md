# One connection pool in four clients

Model-written. A stall of 2 s started a handshake for every request of a busy client, and [the handshakes kept it stalled](../bugs/bug-OT16-client-handshake-storm.md).

## Rules

- At most four dials to one URL run at once, each for up to 5 s.
- A dial belongs to no request. Its connection goes to a waiting request, or becomes idle. If it fails, so does the oldest waiting request.
- The newest waiting request gets the next connection. C++ keeps the order of arrival until the oldest has waited 100 ms.
- Outside C++, a request that must wait starts a dial whenever the bound allows, so one stuck dial delays no later call.

The number of connections has no bound outside C++, because a slow call must not block others. The cost is a slower start: a burst on a new client gains four connections per handshake.

## Options for Java

| Option | Result |
|---|---|
| A semaphore in front of `java.net.http.HttpClient` | Not built. It does not say whether a request will find an idle connection, and a request that ends closes its connection. A bound on all requests would limit the throughput. |
| One `HttpClient` per connection | Not built. Each has a selector thread, and JDK 17 cannot close it. |
| `HttpsURLConnection` | Not built. Its pool is global to the process, and has the same dial per request. |
| Apache HttpCore or OkHttp | Not built. The documented class path of 0.3.0 lacks them, so its programs would stop working. |
| `SSLSocket`, and a reader of HTTP/1.1 responses | Chosen. The reader has 130 lines. It also shows the interim responses that [slow uploads](../bugs/bug-U10-hedges-saturate-office-link.md) need, sends the timeout that is left after the handshake, and lets `close` close the connections. |

Python keeps `http.client`, and TypeScript `node:https` without its agent. In Python and Java an unused connection is readable, because of its session tickets. Python took that for a closed connection, so its check now reads them.

## Measurements

Open-loop transactions of one get and one put, in one process with up to 1,000 threads on two cores. All nodes were paused for 2 s. Other jobs loaded the machine.

| Client | Before | After |
|---|---|---|
| Python, 200 tx/s | 20 to 51% still failed in each 4 s from 8 to 32 s after the pause began | None failed from 12 s on, and in a second run from 16 s on |
| Java, 400 tx/s | 1,690 failed or got no thread, within 8 s | 528 and 1,301, within 8 s |

One run before, and two after. Java recovered by itself before too, so its gain is within the noise. Python recovers slowly, probably because its 1,600 threads share the GIL: a request that waits for a connection still has a thread.

The healthy path and a single failover, with the former and the new library alternating on one lab, three runs each:

| Client | CPU for a get, us: before | After | A get through a paused home site, ms: before | After |
|---|---|---|---|---|
| Python | 1,020 to 1,040 | 1,010 to 1,120 | 274 to 278 | 273 to 278 |
| TypeScript | 830 to 1,340 | 640 to 970 | 276 to 277 | 275 to 314 |
| Java | 950 to 1,200 | 450 to 530 | 279 to 289 | 280 to 294 |

A new TypeScript client committed bursts of 500 and 1,000 transactions without a failure. Of 2,000, 30% timed out in the first burst, and none in the next two.
