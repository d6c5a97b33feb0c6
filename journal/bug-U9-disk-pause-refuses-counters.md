# A pause is measured as low capacity (A24, F5)

Model-written. Found by a model that tested overload. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/overload/disk-pause-refuses-counters.py`. No fix has been merged.

**Steps.** 500 tx/s on six nodes. All disks hang for 1.2 s, three times. The timeout is 3 s.

**Got.** 1,648 busy replies, and 86 counter transactions fail. **Expected.** None fails.

**Repeated** 3 of 3. The control (same stalls, admission off) has no failure and the same p99, 1.3 s.

**Cause.** `src/admission/counter_limit.cc:63`: `saturation_` passes 0.5 after only 280 ms of delay. During the stall few requests finish, so the target (`:64`) decays towards 32, and `peak_per_second_` (`:66`) decays by a factor of e each second. Line 68 cuts the limit to one second of that rate and keeps dividing it, while the backlog grows. The two cross after about 0.7 s. Nothing tells "no request finishes" from "requests finish too slowly".

SIGSTOP of one node (up to 1.5 s) or of all (up to 1.2 s) refused nothing in 11 trials; probably lost peers start the 2 s exemption (`load_monitor.cc:18`). Disk stalls have none.
