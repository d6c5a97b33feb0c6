# N40: lasting differences of clock rate delay scans (open)

Model-written. Found by simulator seed 3003466 on 709886b, as "a backup or restore did not end".

**Shown.** Two of four nodes' clocks ran 5% fast and one 5% slow, and stayed so after the healing. Each scan of two volumes then took about 20 s to open, so a restore, which opens several, exceeded the simulator's two minutes. No answer was wrong.

**Cause.** The owner reported a clock jump under 100 ms old in the replies that were read, and a scan opens again until 250 ms pass without one (`confirm_stable_clock`).
`HybridClock` assumes that drift stays under 10 ms between corrections; why it does not here was not traced. That class is unchanged since 160e5a6.

**Not tried.** A jump threshold that follows the time since the last correction. It would widen the window of [snapshot order](../decisions/snapshot-order.md), so the two belong in one redesign.
