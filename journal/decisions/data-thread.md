# A thread for the data lane

## Problem

With the [commit log](commit-log.md), one machine committed no more than before: the event loops were saturated while cores idled.
In the loops' profile, sending took 18.5%, TLS 14.4%, receiving 5.3% and `epoll` 3.5%. The rest was flat.

## Design

Commit `1a7c00f` moves the data lane's sockets and TLS to a second thread in each node. The loop and that thread exchange batches of messages. The next commit reverts it.

## Result

Three alternating runs on an otherwise idle 32-core machine, with default settings, 12 nodes and a 4 ms link. Each cell is p50 / p99 in ms, and CPU time per transaction.

| tx/s | One loop | With the thread |
|---|---|---|
| 2,000 | 14.9 / 18.8; 3,250 us | 15.9 / 19.7; 4,410 us |
| 13,000 | 24.6 / 36 to 39; 1,018 us | 30 / 48 to 58; 1,210 us |
| 16,000 | 30 / 46 to 93; 890 us | 37 to 51 / 103 to 144; 1,000 us |
| Highest with p99 under 50 ms | about 15,000 | about 12,000 |

On a loaded host it lost by more. The likely causes, not measured apart: each message gains two thread hand-offs, and a less busy loop sends smaller batches.

Passing records to members in serialized form saved about 4% of the loop.

## What is left

The cost is in the number of messages: about 33 packets each way per transaction on 48 machines, where few messages share a packet.
A design that would change this has to touch fewer nodes per transaction, or to delay and merge the appends that follow the decision. Neither was built.
