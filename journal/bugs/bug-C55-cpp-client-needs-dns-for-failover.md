# The C++ client could not fail over if the name server failed with its home site

Model-written. Found by a model that tested the clients.

**How it showed.** Every call failed with "cannot resolve the host" for the other site.

**Cause.** A name was first resolved when it was dialled.

**Fix.** The client resolves each configured or discovered node's name at once, and again every minute.

**Tests.** `ClientResolvesAllNamesBeforeItsFirstCall`.

**Cost.** One lookup, on a short-lived thread, per name and minute, and at the start of each command.
