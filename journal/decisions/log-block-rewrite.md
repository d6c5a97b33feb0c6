# K4: a log write repeats the last partial block

Model-written. K4 is reproduced and open. Neither option below was built or measured.

**Problem.** A frame starts where the previous one ends, so its write repeats up to 4 KiB of acknowledged frames. If a power loss destroys that block, recovery takes the loss for a torn tail, and the disk keeps its UUID. `SharedBlockTest` shows it.
The manual assumes that a rewritten block keeps its old or new contents. The other copies still have the entries, and an unreadable block is detected.

**No recovery can detect it.** A block that reads as zeros after acknowledged frames is the same disk image as a block whose first write never happened. Evidence in another block would cost a second write for each sync.

| Prevention | Cost, by reading |
|---|---|
| Start each frame on a new block | 0.3.0 reads it, since a scan skips gaps. A frame of 500 bytes takes 4 KiB, so a quiet disk fills segments up to eight times as fast. Regrouping shrinks them again, which leaves that many more segments in the manifest. |
| Write the tail to two blocks in turn | No space, but a new format, which protects only after `upgrade finalize`. |

The first is the fix to try. It needs a measurement of feed retention and of the manifest's size at full scale.
