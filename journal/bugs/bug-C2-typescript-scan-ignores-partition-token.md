# TypeScript's `scan` returned the whole range for each partition

Model-written. Found by a model that tested the clients.

**How it showed.** Four partition tokens gave 12,000 records instead of 3,000, without an error.

**Cause.** `scan` replaced the caller's `pageToken` with an empty one.

**Fix.** It starts at that token. It refuses `partitionCount`, for which it used to yield nothing. C++ already honoured the token, and Python's `scan` takes none.

**Tests.** "scans of partition tokens yield each record once".

**Cost.** None.
