# WA4: a cancelled function runs again and commits

Model-written. Found by a model-written tester of 0.3.0, in Java.

**Symptom.** `Future.cancel(true)` during a function's wait made the helper run it again, and charge the fee. An interrupted read reported `UNAVAILABLE`, so a retry loop never ended.

**Cause.** The helper took every exception for a possible effect of outdated reads. `convertReadError` rewrote every ambiguous code, including `CANCELED`.

**Fix.** A cancellation leaves the helper at once, without validation.

| Client | Cancellation |
|---|---|
| Java | `InterruptedException`, `InterruptedIOException` other than a socket's timeout, or `CancellationException`, also as a cause. A call on an interrupted thread sends nothing: before, its first attempt could commit. |
| Python | `InterruptedError` and `concurrent.futures.CancelledError`. `KeyboardInterrupt` and asyncio's `CancelledError` were never caught. |
| TypeScript | An `AbortError`, or a `ConnectError` with `Code.Canceled`. |
| C++ | The language has no such exception. A `std::stop_token` stays set, so a rerun sees it too. |

**Two leads of the same helpers.** Java's `Transaction` lost adds from a parallel stream; its calls, and Python's, now take a lock, which gives the right sum instead of an error.
TypeScript committed while a read that the function had not awaited was pending, and so without the writes that follow it. It now fails with `invalid_argument`.

**Tests.** The conformance scenario `a_cancelled_function_does_not_run_again`; `checkInterrupt` and `checkAddsFromSeveralThreads` in `ClientTest.java`; "a function that does not await a read commits nothing".
