# WA10: fixed timeouts ignored the heartbeat interval, and status counted an exited controller's vote

Model-written. Found on real processes by two model-written testers.

**Symptoms.** With a heartbeat interval above 2 s, status called four running controllers down, and `pin-quorum` and `controller move` were refused. With any interval, status exited with 0 just after a controller's restart.

**Causes.** A controller's tick had the heartbeat's period, and also loaded the map, which counts as a vote for a fixed 2 s. A report counted for two suspicion timeouts, even after its process had exited.

**Fix.** A controller ticks at least every 100 ms. A report's vote counts only while the transport is connected to the process that sent it, which needs nothing of that process and so covers a restart from 0.3.0.

All duration constants of the nodes and controllers were listed, and those near heartbeats and reports were read. The ones that wait for either now use `Timing::cover_heartbeats()`, which changes nothing at the default:

| Timeout | Effect of a long interval |
|---|---|
| `kMaxPeerSyncAge` | From 300 ms on, no disk had a recent sync, so a slow disk was never evicted. Found by this list, and shown in the simulator. |
| `kPartialCutAge`, `kPersistentCutAge` | One report could decide a cut. |
| `kConnectGracePeriod`, `kMaxLatePeriod`, `kMaxLinkDelayDuration` | A peer counted as unreachable before its echo was due. |
| `kMaxConfirmationAge` | An unlisted copy might never be deleted. |
| `kIsolationTimeout`, `kClockSettlingPeriod`, `kFirstHeartbeatTimeout` | A scan acted before the heartbeats that it waits for. |
| `kFailoverWait`, `kMaxUnreachableDuration` | A request or a health check gave up before the next report. |

The effects after the first row are from reading. Tests of a slow scan and of a restarted node passed without the change, and were dropped.

The wait for a new token's map now covers the heartbeats too, and disk usage and map outlines are sent each second instead of with every 20th report. Both were found by reading, and have no test.

The reproduction's `controller move` is now refused with one witness ([QU1](bug-QU1-commands-lose-the-quorum.md)), so it needs `site pin-quorum` first.

**Cost.** A standby controller wakes ten times a second whatever the interval. Status is degraded while a controller's connection is being replaced.

**Tests.** `LongHeartbeatTest` and `ControllerTest.StatusCountsNoVoteOfAProcessThatHasExited`.
