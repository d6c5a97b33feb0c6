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
| Second fix | Versions that most clocks shift together stay ahead, and `--at TIME` then selected too early a moment. Each segment now has the follower's time. If the follower had saved the version TIME over 1 s before its clock showed TIME, the restore is refused, and names the version of that time. |
| Rejected | Translating the time silently. `list` and `history` print versions as times, so such a text has two meanings. |
| Its tests | `TimeIsRefusedWhileTheVersionsAreAheadOfTheFollowersClock`, `tests/regression/restore_at_time_omits_writes.py` |
| Remains | A lead that is smaller than the follower's lag plus about 3 s, or that its own clock shares, is not noticed: nothing stored shows it. Neither is one in segments of 0.3.0. A follower whose clock is behind by that much makes `--at` need a version. |
