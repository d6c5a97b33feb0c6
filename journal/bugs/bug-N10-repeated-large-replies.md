# Repeated scan and barrier replies stopped commits (A18, B8, B14)

Model-written. Found by a model that tested the core, as N10 and N11.

**How it showed.** On a 20 Mb/s link, one scan of an 8 MB record stopped a node's commits for 35 s. An owner's crash just after a 16 MB commit stopped counters for 45 s to over 90 s. Both queued over 70 MB.

**Cause.** Requests are repeated every 0.3 to 1 s, and each repetition was answered in full while the first reply was still queued. Only `Get` had a guard. A counter's scan also sent replies of any size on the data lane.

**Fix.** `InFlightMessages` replaces that guard. It follows a message's position in the transport's queue, so later traffic cannot hold back the repetition of a lost one. A large message stays for 1 s more, while its end passes the network's buffers.

| Message | Change |
|---|---|
| Replies to reads, scans, barriers and salvage reads; votes and decisions with results; restarts of a mirror's stream | Not repeated while in flight |
| A counter's scan reply | Takes the bulk lane by the same rule as `Get` |
| Entries for a member behind a relay | The relay is not bypassed while they are queued for it. A direct probe overtook them after 2.4 s, and one 8 MB put crossed the link four to seven times instead of twice |
| Forwarded commit | A timeout sends a probe; the plan follows only if the log lacks it |
| Reads of replicated scans and the change feed | No further copy across the link is asked while a bulk message from the asked node is arriving |

**Tests.** `LargeMessageTest`, `SlowLinkReadTest` and `InFlightMessagesTest`. Salvage reads have no test of their own.

**Not changed.** Administrative calls are repeated to the next controller every 300 ms, and a `Get`'s keys while under 1 MiB is queued. A large commit still occupies the data lane for its transfer time, and a takeover transfers it again: counters resumed 18 s after the crash above. With the crash 15 s later they resumed in 2.7 s in four runs, and in 18 s in one, whose cause is unknown.

**Cost.** A message over 64 KiB that is lost with its connection is repeated up to 1 s later. A lost forwarded commit takes one more round trip. Peer protocol 4 gains the probe.

**Expected failure.** `OutageKnownIssueTest.FailoverAfterALargeCommitIsExpectedToTransferItAgain`.
