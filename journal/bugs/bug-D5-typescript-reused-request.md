# A TypeScript resend sent a changed request

Model-written. Found by a model that tested the clients.

**How it showed.** `clients/typescript-resend-changes-request`: three commits through one request object were acknowledged, and only the last existed.

**Cause.** Each attempt encoded the caller's object again. A scan's range, the helper's keys and a feed page's token were also read after the caller could have changed them.

**Fix.** A call encodes its request once, and its attempts send a copy decoded from those bytes. The other three values are copied before control returns to the caller. Python and C++ already encoded once.

**Tests.** "a late attempt sends the request as it was at the call", which covers commits and scans. The new tests failed without the fix. The reproduction and its control each passed once afterwards.

**Cost.** One more decoding of each request.
