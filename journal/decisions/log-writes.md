# Log writes stay on a thread

Model-written. All runs used one 32-vCPU virtual machine with one virtio disk and ext4, shared with compilers.

## Problem

A log write passes from the event loop to a disk thread and back. An early prototype that submitted it through io_uring had saved 10% of the CPU time per transaction,
without counting the kernel's workers. Devices also received 63 KB for 18 KB of log.

## A submission can block

The plan was to submit from the loop with no hop. io_uring first tries a write inline with `IOCB_NOWAIT`. `ext4_dio_write_checks()` then calls `file_modified()`, which ignores that flag and
dirties the inode through the journal (read in Linux's `fs/ext4/file.c`; not reproduced). A hung disk could therefore block the loop, and with it all twelve disks of the node.
Only `IOSQE_ASYNC` is safe, and it hands the write to a kernel thread: still a hop.

A C program wrote 16 KiB with `O_DIRECT | O_DSYNC` to each of four files every 2 ms. CPU per write in us, three alternating runs, less the 6 us of its idle loop:

| | Submitting thread | Other threads of the process | Kernel workers | Total |
|---|---|---|---|---|
| Thread | 2 | 56; 56; 50 | 13; 12; 11 | 71; 71; 63 |
| io_uring, inline | 23; 21; 20 | 0 | 28; 26; 24 | 50; 48; 44 |
| io_uring, `IOSQE_ASYNC` | 10; 9; 7 | 19; 18; 15 | 27; 25; 22 | 56; 52; 44 |

Half of what io_uring seems to save has moved to kernel workers, which no process is charged for.

## In a cluster

The commit "Prototype log writes through io_uring" has the code, selected by `TWINSTORE_RING`. It bypasses the I/O scheduler, fault injection and the segment index, so its gain is an upper bound.
Six nodes on 8 cores, four copies, a 4 ms link, 12,000 tx/s, three alternating runs of 6 s:

| | CPU per transaction with kernel workers, us | p50, ms | p99, ms |
|---|---|---|---|
| Thread | 458; 468; 477 | 17.9; 18.6; 18.8 | 32; 32; 34 |
| io_uring, `IOSQE_ASYNC` | 455; 441; 452 | 19.4; 18.4; 19.0 | 33; 32; 37 |

At 5,000 tx/s, with more syncs per transaction, single runs without the workers gave 976 us for the thread, 918 for `IOSQE_ASYNC` and 870 inline. The highest rate was not searched.
A profile had predicted 2% instead of 4%.

**Not adopted.** It saves at most 4% and no latency. It moves the submission and the frame's copy and checksum onto the loop, which is what limits a node on its own machine. It would also add to the thread, not replace it:
large frames, modelled disks and hosts that disable io_uring still need that. Finally, a direct write in flight may outlive a killed process and its directory lock, so recovery would need another lock (reasoned, not tested).
A sync costs 50 to 70 us either way, so fewer syncs are worth more.

## Bytes

| Source of the excess | Finding |
|---|---|
| Zero-filling | It ends when the log reaches its retention, which the runs that gave 63 KB evidently had not. Afterwards 27 of 28 segments reused a trimmed file, at about three segments a second. |
| Repeated blocks | 4 KiB per sync on average. Writing single sectors would make drives with 4 KiB sectors read and rewrite. |
| Copy and checksum | 2 of 528 us per transaction at 10,000 tx/s. All of the log's thread took 30, of which `pwrite()` was 24. |

None was changed.

## A busy loop looked like hung disks

On 48 machines, saturated loops had healthy disks evicted. A write's stall ran from its start until the loop handled its completion, so it included the loop's queue. The simulator had always modelled it without.
`LogProgress` now records the start and the end on the disk thread. A wait for that thread counts only after 1 s, which also closes most of S26. The run on 48 machines was not repeated.
`DescheduledThreadTest` covers both; its second test replaces the expected failure for S26.
