# N15: a scan is aborted while its page crosses the link

Model-written. Found by a model that tested traffic across the link. Open; no fix was attempted.

**How it shows.** Three of a volume's four nodes restart in turn during a partitioned scan, and the owner keeps the snapshot. A page of 8 MB, requested across a 10 Mb/s link with a 60 s timeout, gets `aborted` as expired after 3.5 s.

**Cause, from reading.** `should_await_bulk_reply` waits only if the next candidate is across the link. After the last candidate the cursor returns to the local copies, which answer `STATUS_MISSING`. `ScanCursor::handle_refusal` counts replies instead of distinct copies, so it aborts although the copy with the snapshot never refused.

**Same mistake, not reproduced.** Any read that takes over about 3 s on the disk of the only copy with the snapshot.

**Test.** The known issue `known/slow_reply_aborts_scan`. The bug showed in 6 of the finder's 11 labs, so the script repeats its set-up if ownership has moved.
