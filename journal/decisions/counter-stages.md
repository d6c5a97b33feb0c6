# Refusing only a proven overload

Model-written. [docs/admission.md](../../docs/admission.md#counters) has the rules. Figures are single simulator runs unless stated.

## Problem

On 48 machines that were 60% idle, a site's loss under 2,000 tx/s and 20,000 lookups a second failed 396 of 16,000 transactions as overloaded (F9).
The simulator fails 383 in 5 s with 48 nodes, of which eight are paused for a third of the time, for up to 250 ms at once. It takes slow machines or nearly full CPUs; a loss alone fails none.

1. With a mean latency above the target of 100 ms, the [window](counter-window.md) shrinks whatever the cause.
2. Its queue counted as an overload after 150 ms, and after 50 ms on every other node, which also lost their windows' minimum.
3. Any refusal in the last second kept that state, so bursts prolonged it: 8 to 14% were still refused 4 s after the loss.
4. The client's budget allowed a retry for a tenth of the calls, so the rest failed with 2.9 s left.

The same simulation now has no failure and no busy reply. It was not repeated on real machines.

## Each part's gain

Each row turns one part off. "Stolen" is 12 nodes, four of them paused for half of the time.

| Part | Case | With | Without |
|---|---|---|---|
| A target of 500 ms while nothing shows a backlog | Stolen: failed transactions | 0 | 133 |
| Overtaken requests leave the window | A third of the commits on one key, at twice its capacity: tx/s, of 1,065 possible | 1,062 | 927 |
| A limit for each resource | The same | 1,062 | 1,037 |
| A late event loop counts as saturation | CPUs at 2x: goodput; timeouts | 114%; 0 | 76%; 165 |
| A surge shortens the proof to 0.4 s | One CPU at 5x in a storm: goodput in the first second | 79% | 64% |
| A surge that fills the loop needs no proof | One CPU at 5x, later code: the same | 86% | 68% |
| Commits wait for an overloaded member (F4) | One node with twice the costs: seeds with timeouts | 0 of 5 | 1 of 5, with 75 |
| Background work yields to a late event loop | A site's return: p99 in four runs, ms | 192 to 228 | 192 to 289 |
| The client's throttle | One CPU at 5x in a storm: goodput | 101% | 13 to 24% |
| No hedge after a saturated node's reply | Link at 2x | 96% | 95% |
| A retry delay that grows | One CPU at 5x in a storm | 101% | 100% |
| A proof of 1 s; its end below 5% refused; reads refused only if they compete | Stolen: failed transactions, without each | 0 | 0 |

The last three rows show no gain by themselves. The retry delay is for thousands of clients that each send too little to throttle, and the simulation has 20.
The proof, its end and the overtaking together removed the failures of the milder cases, before the long target existed.

## What failed

| Attempt | Result |
|---|---|
| One target of 200 ms | Up to 49% timeouts on a full CPU. Its backlog is in the sockets, so no queue formed, and the rising latency was learned as the unloaded one. |
| Judging the queue's length alone | A growing window shortens the queue without serving anything, so the overload was never proven. |
| 500 ms until the overload is proven | No false refusal, but 71 to 87% goodput for 2 s, and saturated disks were evicted. |
| A surge as a node's own rate | A failover doubles that, and a pause lowers what it is compared with. The cluster's rate does neither. |
| Weighting a backlog's growth 2.5 times | Good surges, and 18 to 55 failures with stolen CPUs. |
| Holding every request, newest first, instead of refusing | Not built. It starves the oldest of a failover's backlog, and each held request needs a connection. |
| Not reading from a refused connection | Not built. A pool sends its next commit on that connection. |

## Clients

The earlier page rejected a throttle, because an office sends too few requests. A limit on the attempts in flight needs no statistics: with one call at a time it is the retry delay.
Its increase per success is the number of refusals per success. With 20,000 lookups a second, whose refusal costs as much as their service, four nodes served 7,100 at 0.5, 9,000 at 0.2 and 9,500 at 0.1.

The generator's [queue of arrivals](generator-collapse.md) moved into the C++ client (C86). At two and five times its own CPU's capacity of 10,000 calls, 3,923 and 833 succeeded before, and over 9,000 after.

## Four nodes a site

Real processes with modelled disks, at 2,000 tx/s, 20,000 lookups a second and 10 MB/s of photos. Servers, link and generators shared 10 cores. Each row is one run, and every history was valid.

| Set-up | Failed | p99 of transactions; lookups, ms: healthy | The failover's 4 to 5 s | South alone | North returns |
|---|---|---|---|---|---|
| 20,000 connections from three `twinstore-lab workload` processes, 4 ms link | 0 | 17; 3 | 387; 327 | 9; 2 | **570; 454** |
| `drill small-sites`, 9,000 connections, 6 generator threads, no link emulator | 0 | 5; 1 | 327; 290 | 5; 1 | 23; 9 |
| The same with the link and 4 threads | 1,708, nearly all in the generator | 133; 87 | 689; 696 | 71; 41 | failed |

The return misses the gate with 20,000 connections. The generators then make 10,000 handshakes on the same cores, so the product's share is not known.

On an idle machine with 32 cores, `drill small-sites --scenario old-disks --connections 9500 --workload-threads 12 --phase-duration 10` failed no request. The limit on open files allowed no more connections. One run each, without LTO:

| [Changes for shared CPUs](shared-cpu-overload.md) | p99 of transactions; lookups, ms: the failover's 5 s | North returns | Whole run |
|---|---|---|---|
| Without | 491; 327 | 35; 10 | 135; 23 |
| With | 611; 372 | 34; 10 | **260**; 57 |

So the return is not slow when the generator has CPUs of its own. The second run misses the bound of 250 ms by its failover, whose slowest transaction took 792 ms instead of 669; whether the changes caused that is not known. Phases of half the default length double the failover's weight.

## Missed

`drill surge --scenario cpu` gave 64 and 72% of the capacity at 2x, and 68 and 52% at 5x, on a busy machine. That is no better than before, although there were only 1.0 to 1.5 busy replies for each success.
Its four nodes share one core, and each makes up to 100 handshakes a second for the pools that grew at the surge's start. We took that for the cause, but [the profile](shared-cpu-overload.md) shows it only in the first seconds.

## Lookups with a reader's token

`LookupLimiter` was written beside these stages, and lowered the lookups' rate whenever counters waited on any node. That brought F9 back for readers, which `SiteLossTest` had not used.

| Lookups are limited while | Failed of 35,000 lookups: stolen CPUs; nearly full CPUs |
|---|---|
| Counters wait on any node | 3,127 and 3,533, in either order |
| This node's windows are saturated, or counters are refused | 0; 432 |
| **Counter requests are refused** | 0; 0 |

A flood of lookups still fails no transaction from its third second. Its first two were not compared.

## Goodput by bottleneck

Goodput as a share of capacity, which is the rate of a closed loop without admission control. Each surge starts from half of the capacity.

| Bottleneck | 2x | 5x | 5x, each refusal repeated three times | Method |
|---|---|---|---|---|
| Link | 101% | 94% | 94% | Simulator (`SurgeTest`), 4 or 6 nodes, the lower of seconds 2 to 3 and 4 to 6. No transaction timed out. |
| Disks | 95% | 105% | 106% | The same |
| A hot key | 99% | 100% | 100% | The same |
| CPUs of all nodes | 111% | 112% | 115% | The same; a refusal costs 1% of a transaction |
| CPU of one node | 98% | 100% | 100% | The same; 2%. The first second at 5x has 86%. |
| CPUs, real processes | 64%; 72% | 68%; 52% | | `drill surge --scenario cpu`: 4 nodes on one core of a busy shared machine, two runs, without the first fifth. In the second at 5x, 1.4% timed out, and 9% had errors because the generator was behind. [Later runs](shared-cpu-overload.md#result) are better, and still miss the gate. |

Goodput can exceed that capacity, because a longer queue makes larger batches.

A refusal costs a node about 6% of a transaction. When CPUs are the bottleneck, clients that do not throttle themselves lower goodput by about that much for each refused attempt per commit.
On a slow disk, a large record delays the log writes behind it: 600 KB take 50 ms at 12 MB/s.

## The rules in release 0.3.0

[docs/admission.md](../../docs/admission.md) summarizes these rules. The constants and exceptions are kept here.

Each node has three counter windows: for reads, for commits, and for scans and the feed. One rule sizes them, whether the bottleneck is
CPUs, disks, the link or a hot key. Requests that took L while C were in progress show a rate of C / L, and the window is that rate times a target latency, plus one.
Further requests wait in order before they start, for up to three quarters of their timeout. A refusal has no effect there.

The target is the unloaded latency plus a delay, which falls as the evidence of a backlog grows. Only the last stage refuses new requests.

| Stage | Evidence | Delay |
|---|---|---|
| Normal | None. A long latency is then probably a slow machine's, which a smaller window would not help. | 475 ms |
| Suspect | A surge: the cluster's request rate is 1.75 times that of the last seconds. Or a disk or the link has a backlog. | 125 ms |
| Saturated | Half a window waits, and the backlog has not shrunk in 125 ms, and one latency, of service at the usual rate. Or the event loop has been over 50 ms behind for as long. | 125 ms |
| Overloaded | What has arrived since that backlog began takes 1 s to serve, or 0.4 s in a surge. Or a surge has put a busy event loop over 50 ms behind. The backlog of a pause or a failover does not count. The stage ends once under 5% of the requests are refused. | 75 ms |

| Topic | Rule |
|---|---|
| Unloaded latency | It follows the latency while no node has a backlog, from 25 to 600 ms. All nodes use their mean. Saturated nodes measure it every 4 s at a low concurrency, unless it is near its minimum. |
| Before saturation | A window holds at least 8 requests, and twice the usual rate at the present latency. Slower disks or a longer route therefore limit nothing. |
| Locks, failovers and slow nodes | A shared backlog keeps requests in order. So a request leaves its window, and its latency does not count, once three that started 100 ms later have succeeded. A request for a volume whose owner cannot serve needs no window. |
| One busy resource | When such a request has waited 500 ms, its owners' nodes, its mutated keys and the transfer of [large values](../../docs/architecture.md#large-values) each get a limit of their own, unless later requests have passed there too. Only requests that need the resource wait for it, the newest first. |
| An overloaded node | While a node's event loop is busy and over 80 ms behind, the other nodes start only four commits a second that it would have to replicate. |
| Refusal | Requests are refused from their headers. If the event loop batches or is over 5 ms behind, or reads take over 50 ms, reads are refused once half a window of commits waits, including those that admitted reads predict, and commits only at eight windows. Otherwise reads are served, and commits refused at two windows. Reads are also refused once half of their own window waits. |
| Retry delay | 100 to 200 ms. It grows up to fivefold while over a third of the requests are refused. |
| Fairness | Against an office's request, no other office counts with more requests than it has itself, so a storm uses up only its own share. The office is the token's, or else the `Twinstore-Office` header, or else the token's name. |
| Stalls | A window in which nothing starts for 100 ms starts its newest request. |

A disk with more than 128 MiB of records waiting to be stored spaces its log writes, so that counters slow to the rate that it can sustain.

### Throttling in the clients

A refusal costs a node about 6% of a transaction, so the excess load must stay in the clients. A saturated node adds `Twinstore-Overloaded: true` to its responses.

| A counter call gets | The client |
|---|---|
| Any response with that header | Sends no hedge for 1 s. |
| A busy reply with it | Limits its attempts in flight for that node and method, first attempts too. The limit becomes one less than those in flight, and at least 1. The refused attempt counts as in flight for its retry delay, and its retry needs no token of the [budget](../../docs/clients.md#retry-policy). |
| A success | Raises the limit by 0.1, or by 0.5 from 200 ms after the last retry delay. The limit ends 1 s after the last retry delay, if no call waits. |
| No room under the limit | Waits in order, until a third of its timeout is left. Once the limit is 1.5 s old, it waits only 250 ms. It then fails with `resource_exhausted`. It fails over if the node goes silent. A write whose outcome is unknown does not wait. |

While a C++ client's own event loop is over 50 ms behind, new calls start after the replies that are ready, the newest first. One that waits half its timeout fails with `resource_exhausted`.
