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
