# S8: rapid overwrites fill disks whose live data is 59%

Model-written. Found by a model that tested the space and overload fixes. Partly fixed.

**How it shows.** Random overwrites at 5 MB/s take disks of 200 MiB over 95% on a loaded machine. Commits are refused, and a disk may fail with `ENOSPC`. No value was wrong. Large disks were not tested.

**Cause.** Compactions ran at niceness 16, and starved. The upper levels then grew, a running job retained obsolete tables, and the log grew while the writer waited for that job.

**Partial fix.** With less than about 4 GiB free, flushes and compactions start at the writers' CPU priority.
With the lab and three busy loops on two CPUs, disks peaked at 91% in one run without it, and at 75% and 77% in two runs with it. No run had a refusal.

**Rejected.** Lower limits on pending compaction bytes: a write that waits for a compaction without room never ends, and holds back deletions.

**Tests.** `JobsKeepTheWritersPriorityIfTheDiskMayLackRoom` fails without the fix.

**Cost.** On such a disk, compactions compete with the event loop for a shared core; not measured.

**Remains.** Nothing bounds the garbage, because admission does not scale its compaction debt with the capacity.
In the run that reached 91%, two disks also freed no overwritten large value for the last 35 s. The reclaimer may have waited in `CompactRange`, which runs in the same job; that is not confirmed.
In a run with a refusal, the full disk had 119 MiB of tables instead of about 95, and 31 MiB of log instead of about 15.

**Second partial fix.** The reclaimer pauses for 50 times the duration of its last search, so one delayed search kept overwritten large values for a minute.
The pause now ends once new large values have taken a sixteenth of the free space. `OverwritesEndTheReclaimersPauseAfterASlowSearch` fails without that. It costs more searches on a nearly full disk.
Before this fix the script passed both of two runs, at 75% and 78%, so it cannot confirm it.

**A rare `ENOSPC`.** An earlier version ended the pause after any loss of free space, and was dropped because `FullDiskFreesDeletedRecords` failed with `ENOSPC` in 3 of 384 runs.
That failure had another cause; see `bug-S29-deletions-fail-a-full-disk.md`.

**Third partial fix.** With [files per volume](../decisions/volume-files.md), a disk's tables held 1.1 instead of 1.6 to 1.7 times the live bytes in a benchmark of overwrites, and [reserved space](../decisions/volume-files.md#reserving-space) refuses puts before `ENOSPC`.
The script peaked at 74% in one run, but it had also passed before at times. Overwrites that outrun compactions are still refused, so the bug stays listed.
The script was deleted for `regression/mixed_load_fills_disks`, which requires refusals and so cannot replace it. Restored unchanged, it passed 3 of 3 runs at a load average of about 80.
It takes 90 s, so it stays in `tests/known_issues/` and is run by hand.
