# N16: repeated scan requests read the disk again

Model-written. `MemoryLimitTest` found it: it failed in 2 of 6 runs on a loaded host.

**Symptom.** After 400 scans of one 8 MiB record, other requests to that disk got no answer for 60 s.

**Cause.** By reading: each scan repeats its request every 300 ms, and each repetition queued another read.

**Fix.** A snapshot ignores a call that it is still reading. Four of four runs that reached the scans then passed. Two attempts at a simulator test did not fail without the fix.

Many of those scans still waited until their deadline, for [a second cause](bug-N16-scans-evict-each-other.md).

With several labs at once, the test also fails on 0.2.0, when blocked event loops get nodes evicted. It now runs alone.
