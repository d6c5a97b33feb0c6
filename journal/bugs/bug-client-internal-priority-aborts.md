# An internal `WorkClass` in `CallOptions` aborted the program

Model-written. Found by a model that tested the clients.

**How it showed.** A call with `kResync` or `kScrub` threw on the client's thread.

**Cause.** The public enum has values without a name in the protocol.

**Fix.** Such a call fails with `invalid_argument`.

**Tests.** `CallWithAnInternalPriorityFails`.

**Cost.** None.
