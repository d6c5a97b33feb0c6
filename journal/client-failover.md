# Client failover

## Problem

A paused process or a cut network gives a client no error. With one attempt per 3 s timeout, every transaction sent to a
lost site fails, although ownership moves in under a second. Resending every slow call cures that, but doubles the load
exactly when the survivor is overloaded.

## Options

| Option | Result |
|---|---|
| Resend every call after a fixed delay | Not built. Any latency above the delay doubles the load. |
| Charge every resend to the retry budget | Not built. At 1,000 calls/s, a 300 ms detection time strands 300 calls, against a budget of 20. |
| Probe the node, and resend only if the probe is missed | Chosen. One `/healthz` per node tells silence from slowness, and those resends are free. |

A probe alone misses a site that is alive but cut off from the link. So a slow call also gets one free resend to the other
site, after a delay that follows the observed latency, unless a node said "busy" within the last second.

## Evidence

`tests/api/client_test.cc` runs 1,000 calls/s against 48 mock nodes in virtual time, and asserts these bounds:

| Scenario | Bound |
|---|---|
| The home site goes silent; the budget is zero | Longest call under 350 ms; fewer than 350 resends in 3,000 calls |
| The home site answers probes but no commits | Longest call under 400 ms |
| Latency jumps from 1 ms to 800 ms everywhere | Under 7% more requests over 10 s. Until the first slow reply arrives, each call is resent once. |
| Every reply is busy | At most 10% more requests, plus 20 |

The Python and TypeScript clients serve one counter each, so they skip routing and probes, and keep only the adaptive resend.
