# One unavailable volume gets batch work refused everywhere

Model-written. Found by a model that tested earlier suspicions. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/known/batch_refused_while_volume_down.py`. No fix has been merged.

**Promises:** A21, G17.

**Steps:** With one volume unavailable, twelve clients send at most 10 requests a second each, half of them to a healthy volume.

**Got:** About 238 batch and report requests to the healthy volume are refused as busy in 20 s, 96% of them in the first run. No `deadline_exceeded` was seen: requests to the failed volume wait, and get `unavailable`.

**Expected:** No refusal.

**Repeated:** 4 of 4. Control: exit 0.

**Cause:** By reading, `src/admission/work_window.cc:42,73`: waits for the failed volume raise the window's mean latency.
