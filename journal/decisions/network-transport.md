# Peer transport

## Problem

A transaction needs about 40 small peer messages, so at 40,000 tx/s a cluster moves 1.6 million a second. A cut link
can also leave a connection open and silent, and TCP's retransmission backoff then delays recovery long after the heal.

## Cost per message

`bench/network` runs both ends on one thread over loopback, so each figure is the CPU time of sender plus receiver,
kernel included, without wake-ups. Three runs on a busy 32-core AMD EPYC virtual machine, OpenSSL 3.0.19, in µs:

| Bytes per write | Plain TCP (floor) | Asio `ssl::stream` | `TlsStream` |
|---|---|---|---|
| 300 | 6.8, 7.7, 7.9 | 10.8, 12.9, 14.3 | 10.5, 11.3, 12.6 |
| 4,800 | 7.6, 7.2, 8.5 | 18.2, 15.4, 18.6 | 15.7, 14.6, 17.6 |
| 262,144 | 84, 69, 81 | 362, 414, 389 | 356, 302, 330 |

| 300-byte `PeerMessage`s per write | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| µs per message | 12.5, 11.7, 13.3 | 3.7, 3.2, 3.8 | 1.5, 1.1, 1.1 | 0.8, 0.7, 0.6 |

The guess that `ssl::stream` is slow was mostly wrong: driving OpenSSL directly saves only 3 to 13% on small writes, which
is near the noise. A profile of the small-message cases gave the kernel 53% and OpenSSL 27%. With glibc's allocator
`TlsStream` was slower than `ssl::stream` on 256 KiB writes (601 against 432 µs, one run); the table uses jemalloc, as
the server does. `TlsStream` stays because it frees its buffers when idle, and bounds the bytes and the handshake time
of one loop turn. `ssl::stream` remains in the benchmark.

The gain is in batching: a write costs about 11 µs whatever it carries, so everything queued in one loop turn goes out in one
write. With 47 peers per node, batches will be small until a node is busy; at one message per write, 40 messages cost
0.5 ms per transaction. Fewer messages are the remaining lever. Kernel TLS and io_uring were not tried.

## Connections

Each peer has up to three connections (control, data, bulk). Both directions share one, so replies carry the TCP
acknowledgements. At first each end kept its own if both dialled at once, to avoid a tie-break; [scale.md](../measurements/scale.md#packets) has the cost of that.

`TCP_USER_TIMEOUT` cannot detect a stall behind a proxy, which acknowledges bytes that it never delivers. So a receiver that
has nothing to send answers with an empty frame within 200 ms, and a sender that hears nothing for 1 s (3 s on the bulk
lane) dials again. Silence is counted in ticks, so a paused process does not drop its connections when it resumes.

## Handshakes

- A fixed 500 µs of handshake work per turn protected established connections, but with 3,800 connections opening on a saturated
  loop, the benchmark failed. Handshakes now get a quarter of the time of the rest of the turn, from 0.5 to 20 ms.
  That alone did not fix the benchmark; the next item was the larger cause.
- Opening 3,800 connections took 27 to 31 s. The machine's OpenSSL configuration listed P-384 first, which does 931 key exchanges
  a second against 23,250 for X25519. With X25519 first it takes 4.4 to 5.5 s, both ends on one thread.

An HTTP call with a 2 KB body costs 21 to 27 µs for both ends with 32 connections, and 53 to 79 µs with 3,800. A
connection end holds 35 to 38 KiB, measured after a burst of handshakes.

## Readiness waits and buffers

Six nodes at 5,000 tx/s; us per transaction in the event loops, from `perf`, in one or two runs each.

| Change | Before | After | Note |
|---|---|---|---|
| Peers keep their buffers, and small writes share one for the ciphertext | jemalloc 71; 72 | 44; 44 | The 64 KiB read buffer exceeded the thread cache, so every read went to an arena. |
| `tcache_gc_incr_bytes` of 4 MiB | jemalloc 44 | 37 to 39 | OpenSSL's two buffers per client request made jemalloc trim its caches every second request. |
| `PolledSocket` instead of `async_wait()` | `epoll_ctl` 9, `epoll_wait` 27, Asio's handlers about 12 | 6, 33, about 5 | **Hardly a gain at this rate:** a wake-up finds few sockets ready, and the nested epoll instance costs two calls for each. It is what allows [coalescing](idle-cost.md). |
| All three | Loops 744; 749 | 715; 722 | |

Waiting on Asio's own edge-triggered registration would avoid the nesting. That needs its internals, and it misses a close that arrives with the last data, since Asio does not ask for `EPOLLRDHUP`.
Testing `SSL_want_read()` instead of clearing the error queue was written and withdrawn: OpenSSL also sets that state after a fatal error in the handshake.

What remains at 10,000 tx/s, of 419 us in the loops: `send` 70, `recv` 21, epoll 21, OpenSSL 55, and HTTP with authentication, validation and replies 30 for two calls, in which no function exceeds 1.5.
AES-128-GCM was already preferred. Most of OpenSSL's time is version 3.0's parameter lookup for each record, which no option avoids. The C++ client's profile is as flat; its two timers per call were left.

## Handshakes on workers

After a site's loss, 10,000 clients connected to four nodes, whose loops were then 99% busy. A handshake costs a server about 600 us even with a ticket, spread over all of OpenSSL.
The answer to the client's hello now runs on a worker, on memory BIOs, so that the worker shares nothing with the loop. At most 48 wait per worker; further connections stay in the backlog, which keeps its ranking.

The loop's time for a connection with one request fell from 654 to 302 us, and from 581 to 305 with a ticket (700 connections, one run each on busy CPUs). The total is no lower, so it helps only where another core is free.
`drill small-sites` with 9,000 connections, on 12 cores shared with a test run, failed once with each build and so decides nothing. With workers it was overloaded from its first phase, and 73% of the transactions succeeded.
Without, 20% did, and none for the last 50 s; [the load generator had collapsed](generator-collapse.md). Peers' and clients' handshakes stay on their loops.

`ClientQueuesRequestsBeyondItsConnectionLimit` had relied on 20 handshakes ending before 100 requests did. It now holds the first 20 responses, and also requires that no other request is answered meanwhile.
