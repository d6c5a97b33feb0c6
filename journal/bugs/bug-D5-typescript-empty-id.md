# TypeScript helpers with an empty id shared one outcome

Model-written. Found by a model that tested the clients.

**How it showed.** `clients/typescript-empty-id-loses-write`: three fees were acknowledged, and one was recorded.

**Cause.** `??` kept the empty id, so every such transaction was `.1`.

**Fix.** An empty id is replaced by a random one, as in Python and C++.

**Tests.** "each transaction with an empty id applies". The new tests failed without the fix. The reproduction and its control each passed once afterwards.

**Cost.** None.
