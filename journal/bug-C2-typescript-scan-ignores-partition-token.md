# TypeScript's `scan` returns the whole range for each partition

Model-written. Found by a model that tested the clients. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/applications/typescript-scan-ignores-partition-token.py`. No fix has been merged.

**Promises:** A14, K7. No fault is needed.

**Steps:** get four `partitionTokens`, and pass each as `pageToken` to `client.scan`, whose parameter is a `ScanRequest`.

**Expected:** 3,000 records in all, or an error. By reading, C++'s `BlockingClient::scan` honours the token.

**Got:** 12,000 records and no error, so a parallel report counts everything four times.

**Repeats:** 2 of 2. Control (the same tokens through `callMethod`): 3,000.

**Cause:** `clients/typescript/src/client.ts:71-73` overwrites the caller's `pageToken` with an empty one.

**Elsewhere (by reading):** with `partitionCount`, the TypeScript `scan` yields nothing and succeeds.
