# N13: repeated small replies keep the link full after a burst

Model-written. Found by a model that tested traffic across the link.

**How it shows.** Counters scan a 60 KB record 27 times per second across a 20 Mb/s link. After one burst of 60 more scans, commits time out for some seconds. The link stays full until the run ends 32 s later, and about a quarter of the scans are refused. It is a remainder of [N10](bug-N10-repeated-large-replies.md).

**Cause.** `InFlightMessages` forgot a reply of up to 64 KiB once it left the process's queue, although it still waited in kernel and network buffers. The request's next repetition was then answered again, which sustained the backlog. `Get` had the same mistake.

**Fix.** An owner's reply to a scan or a `Get` that was queued behind a backlog is remembered for 1 s more, like a large message. In the reproduction, 22 scans were refused in the 8 s after the burst and none later, and no commit failed. Without the fix, 255 scans were refused and 29 commits timed out. `Get` was not measured again.

**Cost.** Such a reply that is lost with its connection is repeated up to 1 s later.

**Test.** `InFlightMessagesTest.SmallReadReplyBehindABacklogIsRetainedAfterItLeftTheQueue`.

**Second cause.** A model that tested that fix spread the load over four nodes per site, and every counter commit then failed after one burst, as on 0.2.0.
The backlog of 16 connections fits in their sockets and the network, where the sender could not see it.

**Second fix.** A connection acknowledges the bytes of the messages that it has received. `InFlightMessages` keeps every owner's read reply, and its other messages from 1 KiB, until they are acknowledged or their connection fails.
After the burst, 7 or 8 commits failed within 8 s and none later, with `Get` and with scans. Requests still repeat without backoff, but get no second reply.

**Its cost.** Peer protocol 4 gains the acknowledgement, about 10 bytes ahead of a message. Each remote read adds a map entry; the CPU time was not measured. Beyond 16,384 entries on a node, only large messages are tracked.
A connection with unacknowledged messages is replaced after 1 s of silence, even if an earlier byte arrived after they were sent.

**Its tests.** `LargeMessageTest.SmallReadRepliesInTheNetworkAreNotRepeated` and `PeerTransportTest.MessageIsUnacknowledgedUntilItArrivesOrItsConnectionFails`.
