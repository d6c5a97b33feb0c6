# Copies converged late after the last blackout (U17)

Seeds 9203208, 9205273, 9208474 and 9400056 failed the final convergence check, which allows 20 s. The fault was the simulator's.

A member that restarts replays each snapshot entry of its log. `CellStore` gives waiting requests one snapshot if no write lies between them. The simulated store charged each a write's latency,
40 ms in these seeds, and had queues of 450 to 930 snapshots. It now shares them too. The timeout is unchanged.

Any change of the model changes the schedule, so a pass of those seeds would prove nothing. A temporary build shared snapshots only from the last blackout on.
With the same history until then, the three seeds that still failed at 5786da36 passed.
