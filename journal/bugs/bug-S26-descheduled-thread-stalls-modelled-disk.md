# S26: a background thread that got no CPU made a healthy disk look hung

Model-written. Found by a model that tested the upgrade from 0.2.0.

**How it showed.** During a resync on modelled hard disks, one disk was evicted as hung with no fault. Five upgrades on such disks did not repeat that.
A bulk load on contended CPUs did, dozens of times. In 93% of the traced reports of a hang, the disk had finished at most three operations, so it was not busy.

**Cause.** A modelled hard disk, and any disk under an injected rate limit, had one slot, which a thread held until it ran again. Flushes, compactions and transfers
have a low CPU priority, so a log write could wait hundreds of milliseconds for an idle device. A real disk keeps 13 of its 16 slots for counters and the log.
The traced verdicts came from the stall of the log, not from the rule for hung reads (S24).

**Fix.** The modelled service starts at admission and ends on time. A waiting thread then admits the next operation.

**Same mistake, on real disks too.** A background thread woke others while it held the scheduler's mutex, and the event loop took that mutex to read the stall. Both are closed; they were only read, and have no test.

**Rejected.** Excusing the operations that a disk finishes during a stall: the trace showed at most 11.

**Tests.** `DescheduledBackgroundThreadDoesNotOccupySerialDevice` fails without the fix. `HardDiskServesConcurrentOperationsSerially` checks that the model is still serial.
A write that waits for its thread [no longer counts](../decisions/log-writes.md#a-busy-loop-looked-like-hung-disks) for the first second; a thread that loses its CPU during the write still does.

**Rerun.** Two clusters shared three CPUs at a load average of up to 120. The old build had 83 events of hung disks, and the new one 3.
Those three were not explained; a log thread that itself gets no CPU for 200 ms still looks like a hung disk.

**Cost.** Modelled hard disks and rate limits no longer lose their threads' wake-up times, so they are slightly faster.

**Later.** A log thread that waits for a CPU in a write [is no stall either](../decisions/failure-detection.md#stalls-that-are-not-the-disks).
