# The helper passed on an error that rested on half of another transaction

Model-written. Found by a model that tested the clients.

**How it showed.** A function that expects exactly one of two keys raised in 82 of 694 runs, while another client moved the record atomically.

**Cause.** A `Get` of several keys is no snapshot, and only a commit validated it.

**Fix.** All three helpers send a commit with conditions only before they pass on the error, and start another round if that fails.

**Tests.** `ErrorEndsTheTransactionOnlyIfItsRecordsAreCurrent`, and its Python and TypeScript equivalents.

**Cost.** One more call when a function that read several keys fails.
