# Reruns of a committed helper id said `aborted`

Model-written. Found by a model that tested the clients.

**How it showed.** After 80 conflicts under one id, a new client never reached the round that had committed.

**Cause.** It took each stored failure for a new conflict, and slept up to 128 ms for it.

**Fix.** The reply to a stored failure has `nextRoundNumber`, which skips up to about 300 failed rounds, whatever their mutations were.

**Failed attempt.** An exponential search with `GetTransaction` in the clients could skip a round whose commit a restore had reinstated.

**Tests.** `RerunSkipsToTheLastStoredRound`, its Python and TypeScript equivalents, and `RerunSkipsFailedRoundsThatHadOtherMutations`.

**Cost.** See C1.
