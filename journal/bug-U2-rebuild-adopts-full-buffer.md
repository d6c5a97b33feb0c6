# A site rebuild on a scaled link fails 15 to 27% of counters (B14, B15, F13, F16)

Model-written. Found by a model that tested overload. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/overload/rebuild-adopts-full-buffer.py`. No fix has been merged.

**Steps.** Link: 20 Mb/s, 4 ms round trip, default buffer and pacing. 200 tx/s run without a failure. Wipe North and start it.

**Got.** 15, 26 and 27% of counter transactions fail in 40 s, while resync sends 7 to 8 Mb/s. **Expected.** Re-mirroring is shed first.

**Repeated** 3 of 3. The control (the same rebuild at a fixed 2.8 Mb/s) failed 1 and 0 of about 8,150; the script tolerates 0.5%.

**Cause.** The link rate ignores refused counters (`src/admission/repair_pacer.cc:104`, `:125`). By reading: a burst of live writes drives the rate to its minimum, and `send_rate.cc:107` then takes the full buffer's delay as the new minimum round trip. A full buffer cannot add delay, so no queue shows and the rate grows, which keeps the buffer full. The rolling minimum (`:32`) also adopts any queue that lasts 20 s.

**Same mistake.** `rebuild-ignores-refused-counters.md`, with a shallow buffer.
