# The Python client kept calling silent nodes

Model-written. Found by a model that tested the clients.

**How it showed.** `clients/python-stays-on-silent-site`: some clients committed nothing for 60 s after a site's loss.

**Cause.** Attempts that were in flight at the deadline made no node suspect, and the hedge delay could exceed the timeout.

**Fix.** Those attempts make their nodes suspect. In Python and TypeScript, the mean latency delays a hedge by at most half the timeout.

**Tests.** `test_call_after_a_timeout_avoids_the_silent_node`; the bound on the delay has no test of its own. The new tests failed without the fix. The reproduction and its control each passed once afterwards.

**Cost.** More hedges while the mean latency exceeds an eighth of the timeout.
