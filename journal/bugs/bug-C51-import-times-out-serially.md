# C51: a failed import ran each waiting batch into its own timeout

Model-written. A model that tested the fix of C43, which caused it, found it.

**Symptom.** With every node killed, `import --timeout 2` took over 20 s to exit.

**Cause.** Batches that waited in `TransferWindow` still ran after the first failure, one window at a time.

**Fix.** A call that fails without an answer passes its error to the calls that are waiting. Restores use the same window.

**Cost.** None.

**Test.** `TransferWindowTest.WaitingCallsShareTheTimeoutOfTheCallInFlight`, which failed without the fix.
