# The link emulator

## Problem

The rebuild storm only shows when bulk traffic and live writes wait in one queue. `tc` needs root or a user
namespace, and the test machine's kernel has no `netem`, so the lab needed its own rate, delay and silent cuts. It must
carry the full topology (about 3,500 cross-site connections) without becoming the bottleneck.

## Design

A TCP relay with up to eight threads. Each thread serves its own connections, and reserves transmission time on one
atomic clock per direction, which makes the bottleneck shared and FIFO with no lock. The clock, the settings and the
counters are in a mapped file, so `fault` and the drills need no control protocol. The relay pushes back instead of
dropping, so it does not exercise TCP's loss recovery.

etcd advertises one peer URL to all members, and Go ignores proxy variables for loopback. So the advertised port is the
relay's, and the relay finds the dialer's site from the socket's owner (`sock_diag`, then `/proc/PID/fd`).

## Measurements

One run each, on a shared 32-vCPU KVM guest at a load average of 7 to 10. Round trips are 500 exchanges of 300 bytes, in ms.

| Version | Direct, p50 | Set to 0 | Set to 2 | Set to 5 |
|---|---|---|---|---|
| Delay counted from the relay's `recv` | 0.08 | 0.31 | 2.67 | 5.79 |
| From the kernel's receive timestamp, delivered 0.1 ms early | 0.10 | 0.21 | 2.13 | 5.39 |

The first version added a thread wake-up at ingress and another at the timer, each way. The two corrections were made
together and not measured apart. Spinning until the deadline was not tried: under load it would keep every relay thread busy.

At 200 Mb/s one connection's goodput was 188.1 Mb/s; the header model predicts 188.3. With 3,456 connections echoing
1,000-byte messages, the relay carried 490,000 messages a second.

## What went wrong

- **Dialer lookups.** etcd dials a dead member very often. With North down, the accepting thread took 39% of a core even
  after the process list was cached. The relay now skips the lookup when the target is not running.
- **A starved relay looks like a cut.** Each lab process has its own session, and Linux's autogroup scheduling gives each session
  one share, so eight relay threads got one node's share. In a full-topology run at load average 75 the controller evicted
  hundreds of disks with no fault injected. The relay now raises its group's weight when it is allowed to. The next run, with 29 cores
  in use, had no false eviction, but the machine was also less busy, so the cause is not proven.
- **A handshake storm in the client.** Short drills on an overloaded machine lost all throughput for 12 to 19 s, with requests that
  were never sent. `HttpClient` dialed one connection per waiting request and aborted its handshake at the request's timeout. Handshakes
  are now bounded per origin and outlive requests.

## What the link emulates, and the parameters of the drills

This describes release 0.3.0. It stood in `docs/lab.md`, which keeps only what an operator acts on.

- Each direction is one FIFO queue shared by all connections, so a rebuild delays live writes. The rate counts 90 bytes
  of headers for each 1,448-byte segment.
- A full buffer stops the senders, which then take turns by segment. Nothing is dropped, so TCP's congestion control is not exercised.
- Jitter is an exponential extra delay. A lost segment holds up its connection for a round trip, and for 200 ms more if no segment follows it. Each connection stays in order.
- A cut holds bytes, closes and new connections until it heals. A one-way cut lets established connections carry on in the
  other direction. A `connect` across a cut succeeds and then hears nothing.
- The byte counters are totals per direction, since the traffic is encrypted.

Every option of `up` also applies. Each report states its scale: link rate = 10 Gb/s x data scale x time compression,
where data scale = preloaded bytes / 30 TB. `--data-mb 3000 --link-mbit 200` is data scale 1/10,000 at compression 200.

### small-sites

Four nodes a site carry 2,000 tx/s, 20,000 Zipf lookups a second and 10 MB/s of photos on 20,000 connections. North is killed, and returns with `old-disks` or `empty-disks`.
p99 must stay under 250 ms for transactions and 100 ms for lookups, in the whole run and in each phase but `failover`. The drill needs a limit of 41,000 open files (`ulimit -Hn`).
The handshakes of the failback can saturate the default four generator threads, and raise p99. Use `--workload-threads 7`, with as many cores outside `--cpus`.

### sick-site

Modelled disks, 20 MB and 570 tx/s, which is 170% of the registry's peak load per node. Each scenario degrades North or the link for 10 s plus `--duration` (30 s), and then heals it.
In each, 99.9% of the counter transactions must succeed from 10 s after the fault and while North returns, and status must name the cause unless every volume has its copies.

| Scenarios | Fault |
|---|---|
| `latency-10ms` to `latency-1000ms` | Added to each operation of North's disks. |
| `throughput-800` to `throughput-10` | Limits North's disks to that percentage of the rate at which records are written to them. |
| `failed-25` to `failed-100` | That percentage of North's disks fail. |
| `link-300` to `link-0` | Limits the link to that percentage of its measured load. |

### silent-loss

Modelled disks and a scrub interval of 30 s. The drill samples the status every 20 ms and checks each copy count against its own fault
log: a failure must show within 1 s, and corruption within one scrub interval. A disk is made idle by pausing the load for 4 s.
Each site needs two disks more than its copies, in enough groups. `--correctness-only` skips the time limits, the webhook and the order of repair.

| Scenario | Fault |
|---|---|
| `three-disks` | An idle disk fails, a second is corrupted, and a third fails; they share volumes. A volume on its last copy must be critical and reach a webhook. With two copies per site the failures overlap, and every last copy must be repaired before half of the other degraded volumes. With one, each failure waits for full redundancy. |
| `unread-corruption` | An idle disk is corrupted, so only scrubbing can find it. |

### Overload

These drills test [admission control](../../docs/admission.md). `overload`, `deferred-work`, `surge` and `retry-storm` first measure capacity in a closed loop, on a separate cluster without admission
control, and set their rates from it. They use 2 nodes per site with 2 modelled disks each. A node is pinned to one CPU; in
`retry-storm` two nodes share it, and in `surge` four, so that the generator has the rest. Scenario `disk` also limits each disk to `--disk-mb-s` (12).
Their promises about speed need 8 quiet cores.

| `twinstore-lab drill` | What it does |
|---|---|
| `overload` | Normal load is 70% of one site's capacity. North is lost, and load rises to 170% of that: counters 0.6 of capacity, batch 0.3, reports 0.3. North returns empty after 20 s, or 90 s in scenario `disk`. |
| `deferred-work` | The same load, then an idle site, and then a light load under which the rebuild and all other work must complete. |
| `surge` | Offers 2 and 5 times capacity in counters. Goodput must be 90% of capacity from the start, and under 0.1% of transactions may end without a result or a busy reply. |
| `retry-storm` | Offers 3 times capacity in counters: from well-behaved clients (`surge`), from clients that ignore `Retry-After` and reconnect for each attempt, each office from its own address (`storm`), and from one such office beside normal load (`flood`). With `--shared-address`, all clients dial from one address. |
| `report-totals` | Checks that reports on 1,000 accounts balance and are as fresh as they say, under transfers. `failover` loses North in the middle of a scan. `lagging-copy` cuts it off for 320 s. |
