# K13: the C++ client sent a late hedge after a busy reply

Model-written. Found by the conformance scenarios, which excepted C++ from it.

**Symptom.** A hedge that was still connecting when the first attempt was refused was sent too late for a reply. The call ended with an unknown outcome instead of `resource_exhausted`.

**Cause.** An attempt's last send time was fixed when it started, and only a busy reply sets one.

**Fix.** The attempts share the call's time, and the HTTP client checks it when a connection becomes free. The other three clients already did.

**Tests.** The scenario `a_hedge_that_connects_late_is_not_sent_after_a_slow_busy_reply`, now without an exception, and `ClientDoesNotSendARequestWhoseMaxSendTimeWasSetWhileItConnected`.
