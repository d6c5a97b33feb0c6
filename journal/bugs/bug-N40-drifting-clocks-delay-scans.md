# N40: lasting differences of clock rate delay scans (fixed)

Model-written. Found by simulator seed 3003466 on 709886b, as "a backup or restore did not end".

**Shown.** Two of four nodes' clocks ran 5% fast and one 5% slow, and stayed so after the healing. Each scan of two volumes then took about 20 s to open. No answer was wrong.

**Cause.** A scan opens again until 250 ms pass without a jump, and any correction over 10 ms was one. That allowed for a 10% difference of rates over two heartbeats.
By reading, the difference acts three times: on the echo delay that is subtracted from a round trip, on the age of the last heartbeat, and on the time that another node passes on.
Waiting helps only if the disagreement ends, and this one does not.

**Fix.** Each node measures its peers' monotonic clocks against its own, once a second. It counts only the difference that no delay of messages explains, so equal rates give 0 on any network.
The limit is 10 ms plus that difference times 200 ms. The documented window of [snapshot order](../decisions/snapshot-order.md) therefore widens only while rates differ.

In 150 simulated clusters with random rates, skews and link latencies, the slowest of 20 scans took over 250 ms in 27 before, up to the timeout of 5 s, and in none after. `DriftingClockScanTest` keeps three such cases.
The original seed draws other faults now.

| Not built | Why |
|---|---|
| A limit that grows with the time since the last correction | It widens the window for good clocks too, most of all at a node that missed the heartbeats of a real step. |
| Ignore a small jump that follows another | A second real step would go unnoticed. |
| Run the hybrid clock at the measured median rate | It would narrow the window, but an error in the estimate would then move good clocks. |
