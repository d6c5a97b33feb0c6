# U6: commit logs hold tens of MiB beyond the log retention

Model-written. `test_disk_space.py` showed it. That test had been given larger disks, and had lost two assertions.

**Cause.** A segment is trimmed after a checkpoint. Buffered cells trigger one, but a commit log has none, so it waited for a timer of one to several seconds.

**Fix.** A commit log's applied bytes count like a volume's buffered cells.

**Test.** `LargeTagTest` again asserts that no disk is filling and that no copy moves. It does not fail reliably without the fix.

**Cost.** Under load a commit log writes its header more often, adding at most about a quarter of its bytes.

**Open.** A commit log's header holds its unreleased records. The log keeps four times that size, and level 0 several old headers.
With four uploaders and 10 MB/s of photos, a log with a retention of 4 MiB peaked at 13 to 26 MiB, and the tables at 3 to 8 MiB. That took a disk of 64 MiB over 85% in 3 of 8 runs,
which moved copies, and once refused writes early. On its original disks of that size, `LargeTagTest` passed 10 of 10 runs on a busy machine, but had failed 2 of 5 earlier ones.
It therefore keeps disks of 256 MiB.

**Failed attempt.** Pacing the log to a third of the free space per second delayed the releases. The headers grew, and the peaks did not fall.

**Further measurement.** One client's unpaced commits of 800 KB took the log to 52 MiB. `CommitLimits` allows 48 MiB of unreleased records whatever the disk's capacity, so a bound needs limits that scale with it, or headers without the records. Neither was tried.
Eight unpaced uploaders (`storage/commit_logs_exceed_retention`) took the log to between 207 and 517 MiB in five runs on a busy machine. That exceeds what the limits above explain; the cause is not known.

**What holds the segments.** Nine later runs of that script peaked at 60 to 80 MiB; the peaks of hundreds of MiB did not recur. Two of them sampled every disk in `DiskLog::select_trimmed_segments`.
The log averaged 42 MiB: 30 MiB waited for a commit log's checkpoint, 3 MiB for only a volume's checkpoint, and 2 MiB for a flush. The catalog's peak was within 4 MiB of the measured directory's, so file removal did not lag.
`Replica` wrote a checkpoint after four times the last header's size, or after about a second plus one per MiB of header, and the retention influenced neither.
From reading, headers near the limit of 48 MiB would hold about 190 MiB for each commit log on the disk, which may explain the earlier peaks.

**Second partial fix.** The disk log names the index with which each volume stops holding a segment beyond the retention. A replica that has applied it writes a checkpoint at its next tick,
unless its unreleased records are larger than the entries since its last one. The size of the previous header no longer delays that.
`LogRetentionTest` fails without the fix. In three alternating runs at 30 to 45 MB/s, the script's peak fell from 103, 72 and 124 MiB to 36, 38 and 53 MiB.
It costs more header writes while a log exceeds its retention, at most the bytes of the commit log itself.

**Remains.** The log still holds the unreleased records, and what arrives during a flush. The script's limit of 12 MiB needs admission that depends on the log's size.

**With staged values.** Photos no longer pass through `log/`, which peaked at 1 MiB, or 18 MiB together with `log-values/`. Commits of 25 values of 16 KB took it to 23 MiB, so the script now sends those.
