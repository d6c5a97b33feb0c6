# The Python client never tried a name's second address

Model-written. Found by a model that tested the operator's tools.

**How it showed.** With IPv6 packets dropped, all 12 commits failed although IPv4 worked.

**Cause.** The first address got the call's whole timeout.

**Fix.** It starts a connection to the next address after 250 ms, keeps the first that succeeds, and prefers that address afterwards. TypeScript sets `autoSelectFamily`, which Node.js 18 leaves off, and counts a failure of all addresses as not sent.

**Tests.** `test_client_connects_although_the_first_address_is_silent`.

**Cost.** None.
