# A short last attempt hid why a call failed

Model-written. Found by a model that tested the clients.

**How it showed.** `clients/busy-retry-becomes-timeout`: 6 to 8 of 30 scans ended with a timeout, although the node only said busy. `test_replies_with_records_are_logged_first` failed now and then with "did not answer the read before the deadline".

**Cause.** Python and TypeScript retried with only milliseconds left. In all three clients the last attempt's error replaced the earlier ones. An earlier patch kept the previous cause only if the last code was `deadline_exceeded`, but a node answers a late read with `unavailable`.

**Fix.** As in C++, a retry needs 50 ms, or a tenth of the timeout after a busy reply. That alone only narrows the window, since a busy node can take longer. So in all three clients the final error names the first three distinct refusals, and a read that was refused as busy fails as busy.

**Tests.** `RefusalOfAShortLastAttemptNamesTheEarlierCause` and `BusyReadWhoseRetryTimesOutFailsAsBusy`, their equivalents in `test_python_retries.py` and `client.test.ts`, and `test_busy_commit_is_not_resent_just_before_its_deadline`. The new tests failed without the fix. The reproduction and its control each passed once afterwards.

**Cost.** A refused call gives up at most a tenth of its timeout, or 50 ms, earlier.

`test_scan_pages_are_bounded` got a 503 once, on changes that were then left out. Its cause there was not traced.
