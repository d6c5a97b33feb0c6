# P13: a recovered keyspace's volume opened empty

Model-written. Found by a model that tested controller recovery.

**Symptom.** A volume that came back from a map outline, and had lost its disks, served as empty without `accept-loss`.

**Cause.** Its `activated_epoch` was 0, so an empty copy counted as evidence.

**Fix.** It starts at 1. The finder's script and its control pass; the project has no test of it yet.

**Cost.** Such a volume waits for `accept-loss` even if it was never written.
