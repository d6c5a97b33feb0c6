# Log frames share no block

Model-written. The fix of [K4](../bugs/bug-K4-shared-log-block.md).

**Problem.** A frame started where the previous one ended, so its write repeated up to 4 KiB of acknowledged frames. If a power loss destroyed that block, recovery took the loss for a torn tail, and the disk kept its UUID.

**No recovery can detect it.** A block that reads as zeros after acknowledged frames is the same disk image as a block whose first write never happened. Evidence in another block would cost a second write for each sync.

| Prevention | Verdict |
|---|---|
| Write the tail to two blocks in turn | Not built. It takes no space, but 0.3.0 reports a repeated or descending sequence number as damage, so it would protect only after `upgrade finalize`. |
| **Start each frame on a new block** | Chosen. 0.3.0 reads it, since a scan skips gaps. A write gets shorter, but a frame of 500 bytes takes 4 KiB of its segment. |

## The first attempt

It only aligned the frames, and was dropped because three tests failed. All three were wrong: two expected one read to return a range that now spans two segments, and one took a frame's end for the next one's start.
Its load was 4,000 commits of six 100-byte puts at 160 a second, on 4 nodes with 3 disks each and a log retention of 8 MiB. The versions alternated, on a busy machine.

| Three runs each | Shared blocks | Aligned frames |
|---|---|---|
| Segments started | 52, 52, 52 | 96, 95, 96 |
| Bytes that the nodes wrote per commit, kB | 47.5, 47.4, 47.4 | 52.5, 53.2, 52.9 |
| CPU per commit, us | 2,668, 2,830, 2,618 | 2,890, 2,850, 2,292 |

## The padding

A frame wastes half a block on average, and a small one most of it. One run at each rate, on 4 nodes that shared 6 busy CPUs:

| tx/s | Padding in the last sealed segments | Rewritten anyway, to group their entries |
|---|---|---|
| 300 | 24 to 27% | Yes |
| 1,500 | 9 to 12% | No |
| 3,000 | 5 to 6% | No |

Left alone, it would shorten a quiet disk's retention eightfold, on which feeds and returning copies depend.

| Rule | Why |
|---|---|
| A sealed segment with over a quarter of padding is rewritten, which packs it. | An eighth would be reached under heavy load, where a rewrite doubles the log's writes to gain little. |
| The retention omits the padding of the open segment and of those that await a rewrite, up to twice the retention in all. A full disk counts everything. | With a small retention, the old entries were otherwise trimmed before the rewrite. |
| The rewrite's delay of 5 s ends once the waiting padding exceeds an eighth of the retention. | It keeps the log near its retention. |
| The rewrite absorbs the previous segment, if that fits into the padding. | Packing alone would leave 16,000 segments instead of 2,048 at 64 GiB and 500 bytes a sync, and a manifest of 15 MB (computed for 28 volumes). |

The merged file is never longer than the one that it replaces, and has that segment's sequence numbers. The old manifest therefore describes it too, and 0.3.0 needs to know nothing about merges.
Not built: longer files for a quiet disk. Their zero-filling and their space would grow by the same factor.

## Cost

- Padding of up to a quarter stays, and counts against the retention like the commit logs' entries in the same segments. So does all padding of the few segments that awaited a rewrite at a restart.
- A quiet disk fills segments faster, and fills each with zeros first. A merge rewrites at most one more segment for each one filled.
- The full retention of 64 GiB was not run. `SharedBlockTest` checks the entries, bytes and segments at 1 MiB; no rule depends on the scale.
