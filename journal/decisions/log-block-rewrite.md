# K4: a log write repeats the last partial block

Model-written. K4 is reproduced and open. The first option below was built and measured, and not adopted.

**Problem.** A frame starts where the previous one ends, so its write repeats up to 4 KiB of acknowledged frames. If a power loss destroys that block, recovery takes the loss for a torn tail, and the disk keeps its UUID. `SharedBlockTest` shows it.
The manual assumes that a rewritten block keeps its old or new contents. The other copies still have the entries, and an unreadable block is detected.

**No recovery can detect it.** A block that reads as zeros after acknowledged frames is the same disk image as a block whose first write never happened. Evidence in another block would cost a second write for each sync.

| Prevention | Cost, by reading |
|---|---|
| Start each frame on a new block | 0.3.0 reads it, since a scan skips gaps. A frame of 500 bytes takes 4 KiB, so a quiet disk fills segments up to eight times as fast. Regrouping shrinks them again, which leaves that many more segments in the manifest. |
| Write the tail to two blocks in turn | No space, but a new format, which protects only after `upgrade finalize`. |

**The attempt.** It takes three lines: `SegmentWriter::write_frame()` aligns its offset and drops its tail, and `DiskLog::rotate_segment()` aligns its estimate. `SharedBlockTest` then no longer sees the loss.
The load was 4,000 commits of six 100-byte puts at 160 a second, on 4 nodes with 3 disks each and a log retention of 8 MiB. The versions alternated, on a busy machine.

| Three runs each | Shared blocks | Aligned frames |
|---|---|---|
| Segments started | 52, 52, 52 | 96, 95, 96 |
| Bytes that the nodes wrote per commit, kB | 47.5, 47.4, 47.4 | 52.5, 53.2, 52.9 |
| CPU per commit, us | 2,668, 2,830, 2,618 | 2,890, 2,850, 2,292 |

Two tests of `ValueLogTest` on retention and one of `SegmentIndexTest` failed with it; their causes were not examined. The padding counts against the retention, on which feeds and returning copies depend, until a segment is regrouped.
That effect and the manifest's size at full scale are still unmeasured, and the tests on clusters were not run. On one disk, K4 equals a slight rollback, which the cluster survives; a loss needs it in two failure domains at once, as in K2.
