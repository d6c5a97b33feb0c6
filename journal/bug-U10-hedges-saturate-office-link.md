# Hedging makes a photo unreadable on a slow office link

Model-written. Found by a model that tested the clients. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/clients/hedges-saturate-office-link.py`. No fix has been merged.

**Promise:** none exactly; K8 resends for silent nodes, and this node is sending.

**Steps:** a healthy cluster; the office shares 6 Mb/s in each direction. Read and write a 1 MB photo with the default Python client.

**Expected:** about 1.9 s, within the 3 s timeout.

**Got:** every call fails with `deadline_exceeded`, and 4 MB cross the link. In a separate run, `twinstore get --timeout 3` failed 2 of 2, and TypeScript 1 of 3.

**Repeats:** 12 of 12 calls in 2 runs. Control (single attempts on that link): 6 of 6 succeed.

**Cause:** hedges depend on elapsed time alone, and assume 10 MB/s. They start while the first attempt is transferring. Failures do not update the mean latency, so the client never adapts. `clients/python/twinstore/dispatcher.py:105,123`, `clients/typescript/src/dispatcher.ts:78,121`, `src/client/call_dispatcher.cc:139`.
