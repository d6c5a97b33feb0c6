# A scan omits an earlier commit while a jump of the clocks spreads

Model-written. Found by reading, by the model that fixed `bug-E9-scan-omits-earlier-commit.md`, and then shown in the simulator.

**Symptom.** Most wall clocks step by 100 ms or 600 s, either way. A scan pins one volume, a write to that volume is acknowledged, and then one to a second volume, before its pin. The scan holds only the second write.

**Cause.** Nodes learn of the new median at different times. Meanwhile the second owner commits below the first one's pin.

**Fix.** The hybrid clock records its last jump: a move of the median, or an observed timestamp that is far ahead. Owners report its age in both rounds. If a jump came during the rounds or in the 250 ms before,
the coordinator releases the snapshot and opens another. A node that has missed the heartbeats jumps when it receives the snapshot's timestamp, so a longer delay is detected too.

**Rejected.** Slewing takes longer than the step, and the nodes still start at different times. Delaying commits after a jump would stall counters for the sake of scans.

**Test.** `ClockJumpScanTest`; all 8 cases fail without the fix.

**Cost.** First pages wait up to 0.27 s after a jump, and after an owner's node has started. While most clocks keep jumping four times a second, they get a busy reply. Two replies have a new field.

**Remains.** A move of up to 10 ms cannot be told from the drift that leases tolerate. It can still reorder two commits that are closer together than the move.

That is now a [documented limit](../decisions/snapshot-order.md).
