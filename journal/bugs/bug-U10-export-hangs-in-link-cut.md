# An export in progress never failed over in a link cut

Model-written. Found by a model that tested the clients.

**How it showed.** It waited on the losing site for the whole cut, and then its snapshot had expired.

**Cause.** For a later page, the cut-off node asked the copies in turn until the deadline, and then answered busy.

**Fix.** Once every copy that it reaches has refused or timed out, a node that cannot reach the volume's owner answers `unavailable`, and the client tries the other site.

**Tests.** `BatchScanContinuesThroughTheSiteThatWinsALinkCut`.

**Cost.** Each page still asks the cut-off node first.
