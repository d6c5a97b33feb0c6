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

## A busy reply after an unknown outcome

The audit's import stopped 7 s after a site failure: its connection broke, the surviving site was busy, and the budget was empty. The importer waits out a plain refusal, but this error was an unknown outcome.
Retrying in the importer would have fixed one caller, with a new transaction id. The dispatchers now resend such a write until its timeout. Only the calls that a failure interrupted qualify, and they still wait as told.

## Running the transaction helper twice

A second run with the same id read new versions, so the server refused round 1 with `invalid_argument`, which told the application that nothing was applied. A request option that returns the stored outcome of any request
would have needed less client code, but also a reply field that marks a replay, so that stored rounds skip the backoff. Instead the refusal has its own code, and the helper looks the round up.

That lookup returned the earlier commit for any mutations, so a caller that reused an id was told that writes it never made were committed. The helper cannot tell a rerun of `balance + 2`, which now
computes another value, from a different transaction.

| Option | Verdict |
|---|---|
| Always fail a rerun whose request differs | True, but even a rerun with identical mutations fails, because its conditions have newer versions. |
| Compare keys and operations, not values | Accepts `put "a"` followed by `put "b"`, which is the fault. |
| Store the records read with the outcome | Up to 16 MiB per transaction, for 24 hours. |
| The server compares only the mutations (`resendMayChangeConditions`), and the client keeps the records of recent rounds | Chosen. Only a value-dependent rerun in another process changes: it gets `already_exists`, which is true. |

## A refusal that only a node can send

Connect libraries report a broken connection, and a proxy's 502 to 504, as `unavailable`. No code is safe from that, since the protocol maps HTTP statuses to codes too. An error detail would need a
protobuf `Any` in every curl user's JSON; a header reaches the error's metadata in the generated clients. The bundled clients now require it as well, because a proxy can send a Connect error body.
