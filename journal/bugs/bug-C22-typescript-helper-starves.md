# Every TypeScript call took 40 ms more, and its helper starved

Model-written. Found by a model that tested the clients.

**How it showed.** A `Get` took 50 ms. With 30 adds a second on a record, most helper runs were aborted.

**Cause.** Nagle's algorithm held the end of each request until a delayed ACK.

**Fix.** The agent sets `TCP_NODELAY` on each new socket. Its option `noDelay` is no alternative: `tls.connect` of Node.js 20 does not pass it on.

**Test.** "a connection disables Nagle's algorithm".

**Cost.** None.
