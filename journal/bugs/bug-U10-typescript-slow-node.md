# The TypeScript client never left a slow node

Model-written. Found by a model that tested the clients.

**How it showed.** `clients/typescript-ignores-slow-node`: every response came from the node that said it was slow.

**Cause.** The client did not pass a response's headers to its dispatcher. The existing test used a fake that did.

**Fix.** It passes them.

**Tests.** "a call passes its response's headers to the dispatcher". The new tests failed without the fix. The reproduction and its control each passed once afterwards.

**Cost.** None.
