# N13: repeated small replies keep the link full after a burst

Model-written. Found by a model that tested traffic across the link. Open; no fix was attempted.

**How it shows.** Counters scan a 60 KB record 27 times per second across a 20 Mb/s link. After one burst of 60 more scans, commits time out for some seconds. The link stays full until the run ends 32 s later, and about a quarter of the scans are refused. It is a remainder of [N10](bug-N10-repeated-large-replies.md).

**Cause, from reading.** `InFlightMessages::send_message` forgets a reply of up to 64 KiB once it leaves the process's queue, although it still waits in kernel and network buffers. `ScanCursor` repeats its request every 300 ms without backoff, and `choose_reply_lane` puts such replies ahead of commits at any queue length.

**Same mistake.** The replies of `ReadServer`. With `Get` at 80% utilization the link also stayed full, and 1 to 4% were refused.

**Test.** The known issue `known/repeated_small_replies_collapse_link`.
