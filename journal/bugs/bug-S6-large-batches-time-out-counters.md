# S6: large batch commits on a slow link made counters time out

Model-written. Found by a model that tested the space and overload fixes.

**How it showed.** Eight batch clients put 3 MB values over a 40 Mb/s link, and 1 to 13% of the counter commits failed. 0.2.0 did not have the bug.

**Cause.** The [fix for stalled volumes](bug-U9-stalled-volume-fills-window.md) took a volume whose large entry needs 0.5 s on the link for a stalled one. It released the window and the turn of running commits, so further large commits started.

**Fix.** No commit leaves its window within 0.5 s of a link backlog or a disk stall on any node.

**Rejected.** Requiring that the volume has no credit: one value of 8 MiB uses it up.

**Test.** `CommitToAStalledVolumeKeepsItsTurnWhileTheLinkOrADiskIsBacklogged`. Slow disks were not tested on real processes.

**Cost.** During such a backlog, commits to a volume that is really stalled keep their window, as in 0.2.0.
