Model-written.

# One clock shifted every version

| | |
|---|---|
| Found by | A model that tested the known limits. |
| Symptom | After one node was ahead for 3 s, retention deleted recent moments, and `restore --at TIME` omitted writes (`clock_jump_damages_backup`). |
| Cause | Timestamps followed the highest wall clock, and never fall. |
| Fix | Heartbeats carry the wall clock. A node uses its own only within 250 ms of the median of all, and none before it has heard a peer. The previous median breaks a tie, as when one site steps. Retention also never counts from beyond the follower's own time. |
| Tests | `VersionsIgnoreAStepOfOneNodeOrOneSite` and `VersionsIgnoreANodeThatStartsWithAWrongClock`. Without the fix, versions are 600 s ahead. The bound on retention has no test. |
| Rerun | The script, `--hour` and the control pass. |
| Cost | 9 bytes per heartbeat, in a new field. |
| Remains | Versions that are already ahead, or that most clocks shift together, stay ahead. `--at TIME` then still selects too early a moment. |
