# Status pollers stopped failover

Model-written.

**Found by** a model that tested the guards: `status-polling-stops-failover`.

**Cause.** The controller built a status for each call, on the event loop that detects failures. So did a node that no controller answered.

**Fix.** Reads wait in a bounded queue. Equal requests share one answer, which is built after they arrived, and each slice is followed by a pause three times as long.
A node reuses its own status for 200 ms.

**Tests.** Only the reproduction shows it, because simulated time does not count processor time.

**Cost.** A read that has waited for a second gets a busy reply. Without controllers, a status may be 200 ms older.
