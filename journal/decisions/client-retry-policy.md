# One retry policy for four clients

Model-written.

## Problem

The manual described two policies in 16 rows. Python and TypeScript had grown their own rules from about ten bug fixes: a suspect site, a current URL, a cycle of routed URLs, a list of live URLs, and three conditions for a third attempt.
They hedged in an overload, and TypeScript guessed from an error's text whether a request had been sent. Each client had its own tests, with mocks of its internals, and a Java client would have been a third copy of both.

## The policy

| Option | Result |
|---|---|
| Python's rules in C++: hedge after a delay, probe only after two silent attempts | Not built. Without a probe of the first node, "no hedge in an overload" would stop failover just when a site is lost. |
| C++'s rules everywhere, with `/healthz` probes and routing by key | Not built. A probe would cost each of 3,800 counters a TLS handshake whenever a call takes 100 ms, and routing a connection to every node. |
| C++'s rules, with an empty TCP connection as the probe, and one preferred node per client | Chosen. |
| Prefer a node that owns volumes, by the routes | Not built. After a loss of disks, all TLS and JSON work would move to the surviving site too. `/readyz` already tells a cut-off site. |
| No hedges for scans and batch work, as in C++ | Not adopted outside C++. An empty connection is answered by a cut-off node, and says nothing of a pooled connection that a firewall has dropped. The manual lists this difference. |

Gone are the return to the home site after 5 s, the cap of the hedge delay at half the timeout, the sets of live and slow URLs, TypeScript's handshake timer and download monitor, and C++'s free first hedge.
Nine rules remain, and six differences. The code did not shrink: each client gained the throttle and an interface to its clock and network.

TypeScript now uses `node:https` instead of Connect's transport, which cannot hold a request back until its connection is ready. That gate is what makes "nothing was applied" exact.
Java used `HttpClient.send` on a thread per attempt, because `sendAsync` completes on the common pool, which the callers in a parallel stream block. [Connection pools](client-connection-pools.md) has the later changes to dials, dead connections and uploads.

## Failover, old against new

Twenty clients of each kind committed five times a second, all at once on one lab of six nodes, on a loaded machine. Three runs each; no call failed.

| Fault | Longest call, s: old Python | New | Old TypeScript | New | Calls over 250 ms from 3 s after the fault, old | New |
|---|---|---|---|---|---|---|
| Home site paused | 0.36 to 0.38 | 0.35 to 0.37 | 0.36 to 0.54 | 0.36 to 0.52 | 40 of 1,100 in every run | 0 |
| Home site loses power | 0.36 to 0.40 | 0.34 to 0.40 | 0.32 to 0.40 | 0.34 to 0.38 | 0 | 0 |
| One node paused | 0.43 to 0.49 | 0.45 to 0.49 | 0.45 to 0.46 | 0.42 to 0.49 | 0 to 4 | 0 |
| Link cut, the home site wins | 0.41 to 0.45 | 0.40 to 0.46 | 0.44 to 0.61 | 0.46 to 0.49 | 0 | 0 |
| Link cut, the home site loses | 0.45 to 0.52 | 0.45 to 0.48 | 0.43 to 0.78 | 0.50 to 0.67 | 0 to 9 | 0 |

The cluster's own failover sets the gap. The gain in the last column is that of returning only to a ready node. In virtual time, the probe leaves a silent node after 261 ms instead of 300, and also after slow replies.
A Python `get` took 483 to 651 us of CPU before, and 503 to 666 after. Two things are slower by design: a return to the home site takes up to 10 s instead of 5, and the backoff exceeds the former 150 ms once a call is 0.8 s old.

## Conformance

| Option | Result |
|---|---|
| Mock HTTPS servers in real time | Not built. A bound of 262 ms cannot be asserted on a loaded machine, and a rolling restart would take minutes. |
| A scenario interpreter in each language | Not built: four copies of the mock nodes and assertions. |
| One harness that owns the clock and the network, and a thin driver per client | Chosen. A call is a state machine without timers, so a client runs all scenarios in 4 to 13 s. |

The scenarios found that C++ reported `unavailable` for a busy write whose retry got no connection. They also found that the three new helpers sent an invalid outcome key with their validation.
Reading for them showed that a C++ transaction did not hedge its scans, and kept to a home site that had lost all volumes. Wrong guesses: a third attempt first needed an unused URL, which a client of two load balancers lacks; the mock first answered busy with status 503, which only C++ noticed, and its bounds on a throttle's attempts counted calls instead of successes.

Each of 25 bugs planted in the Python client fails its scenario, as a test. Four more were planted once against the lab: no range condition, no validation of an error, a new id in each run, and no renewal. Each failed its test.

## Renewing a snapshot

A background timer, as in C++, would hold an abandoned generator's snapshot for an hour, and does not run in Node.js while a loop computes. The iterators therefore renew between records.

## The example application

Twenty threads of one Python process registered 320, 337 and 364 vehicles a second on the default lab, and 304 in a run that lost the home site (`registry.py simulate A 20 100`, ten cores for the lab and the client).

## The rules in release 0.3.0

[docs/clients.md](../../docs/clients.md) summarizes these rules. The constants and exceptions are kept here.

The [conformance scenarios](../../tests/conformance/README.md) check these rules in all four clients.

| Rule | When | The client |
|---|---|---|
| Select | It sends an attempt | Takes its preferred node, unless that has failed. Each further attempt goes to the other site, to a node that has not failed if possible. A node that sends `Twinstore-Slow-Node` is left. |
| Resend | A connection fails, or the reply is `unavailable`, `unknown` or `deadline_exceeded` | Resends at once, and then with a backoff from 20 ms to 100 ms plus a sixteenth of the call's age. |
| Probe | A node has been silent for 100 ms | Probes it. If that is unanswered for 150 ms, or four times the usual, it sends another attempt. After two silent nodes it probes all, and takes one that answers. At most four attempts are in flight. |
| Hedge | A live node has not replied for 300 ms, or the mean latency plus four deviations | Sends another attempt, unless a reply in the last second was busy or had `Twinstore-Overloaded`. |
| Transfer | A large request or response is in transit | Neither probes nor hedges until it has stalled for 300 ms. |
| Busy | The reply is `resource_exhausted` | Waits as told, and retries on that node for a token. It has 20, and gains one in ten calls. It sends nothing in the last tenth of the timeout, or up to half after a slow refusal. A full disk ends the call. |
| Throttle | That reply to a counter has `Twinstore-Overloaded` | [Limits its attempts in flight](../../docs/admission.md#clients) on that node, and needs no token. |
| Settle | A write's outcome is unknown | Resends it until the timeout, without a token or a throttle. An admin change is never resent then, so it goes to a node that has just answered. |
| Report | The call fails | Reports an unknown outcome if any attempt may have applied, and else a busy reply rather than a later failure. The message names the first three refusals. |

The clients differ in how they learn about nodes:

| | C++ | Python, TypeScript and Java |
|---|---|---|
| Preferred node | The owner of the largest value of 8 KiB or more, or else of the first key. A transaction function keeps to one node of the home site. | The first of the home site in the client's own random order, or the node to which it failed over. |
| Routes, which also add nodes | Fetched every 2 s, and after errors and `Twinstore-Not-Owner`. | Fetched every 10 s. A new node is added, and a better one preferred again, once it answers `/readyz`. URLs that the routes lack, such as a load balancer's, come last. |
| Probe | `/healthz` | An empty TCP connection |
| Hedges | Only for counters' gets, commits and searches of one tag, since routes leave a site that is cut off. | For every call. A further attempt beside two live ones costs a token. |
| Dead connection, as after a firewall's restart | Closes the node's idle connections after a reset, or 1 to 2 s without a TCP acknowledgement. Gives up the attempt after 7 to 12 s without one. | Closes all idle connections when an attempt times out. |
| Connections | At most 512 per node. A request that waits half its timeout for one counts as busy. | One per attempt in flight. |

TypeScript and Java cannot see an upload's progress, and allow for 2 Mb/s, up to two thirds of the timeout.
Except in Java, a name's last addresses outlast a failed name server, and the next address is dialled after 250 ms.
