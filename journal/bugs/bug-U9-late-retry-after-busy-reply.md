# A retry turned a busy refusal into an unknown outcome (B9)

Model-written. Found by a model that reran the case of refused batches after its first fix.

**How it showed.** On an overloaded site, 2 of 59 batch commits ended with `deadline_exceeded`.

**Cause.** A trace of the attempts showed two ways to that result. Busy replies took up to 1.8 s, and a retry needed only 1 s of the timeout. Hedges waited up to 10 s for a deferred handshake, and would then be sent however little time was left.

**Fix.** After a busy reply, all three clients keep a margin of four times its latency, between a tenth and half of the timeout. C++ and Python do not send an attempt that gets its connection within that margin. TypeScript's transport does not expose an attempt's socket, so its agent gives up a handshake after half of the attempt's timeout, while the cluster is busy.

**Tests.** `SlowBusyRepliesDoNotEndInAnUnknownOutcome`, `ClientDoesNotSendARequestAfterItsMaxSendDelay`, `test_hedge_that_connects_late_is_not_sent_after_a_slow_busy_reply`, and TypeScript's "a busy commit whose retry gets no handshake fails as busy".

**Cost.** After slow refusals a call gives up earlier, by at most half of its timeout.
