# A rebuild keeps 60% of the link while counters are refused (B14, B15, F13, F16)

Model-written. Found by a model that tested overload. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/overload/rebuild-ignores-refused-counters.py`. No fix has been merged.

**Steps.** Link: 50 Mb/s, 20 ms round trip, 5 ms buffer. 320 tx/s run without a failure while South owns everything. Wipe North and start it.

**Got.** 1,160 of 12,953 counter transactions fail in 40 s, while resync sends 30 Mb/s. Nothing is evicted. **Expected.** No failure; re-mirroring is shed first.

**Repeated** 3 of 3. The control (100 ms buffer) has no failure; resync takes 16 Mb/s.

**Cause.** `must_yield` only lowers the fetch count (`src/admission/repair_pacer.cc:104`); the link rate (`:125`) ignores refused counters and the data lane's backlog. It follows heartbeat delay alone, with a threshold of at least half the round trip (`send_rate.cc:37`), which a shallower buffer never reaches.

**Same mistake.** `rebuild-adopts-full-buffer.md`, with the default buffer.
