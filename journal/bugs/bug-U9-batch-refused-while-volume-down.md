# One unavailable volume got batch work refused everywhere (A21, G17)

Model-written. Found by a model that tested earlier suspicions.

**How it showed.** Under light load, about 238 batch and report requests to a healthy volume were refused in 20 s.

**Cause.** Requests that waited for the failed volume held their window and raised its mean latency. Waiting counters counted as pressure.

**Fix.** A Get, Commit or Scan that needs a volume whose owner cannot serve, by the map, waits in a separate window and adds no pressure.

**Failed attempt.** Judging only by the state of the owner's disk. A reopened disk is up while its volume still waits; its incarnation tells.

**Tests.** `SheddingTest.StoppedVolumeShedsNoWorkOnOtherVolumes`. The commit log tests run with admission again.

**Cost.** While a volume is stopped, each key is hashed once more.
