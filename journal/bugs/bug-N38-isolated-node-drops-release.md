# N38: an isolated node acknowledged `releaseSnapshot` and released nothing

Model-written. Found by a model that tested the clients. Fixed.

**Shown.** During a link cut, 140 scans that ended early at the losing site left their snapshots at the winning site for 60 s. Its paged scans were refused.

**Cause.** `ScanCoordinator::scan` sent the release to the copies in its outdated map and answered at once, so the client did not fail over.

**Fix.** A node whose map has been unconfirmed for 1 s still sends the release, but answers `unavailable`. Every release by the C++ client has a
timeout of 1 s, so that this answer cannot delay a restore or feed for longer.

**Test.** `ScanFailoverTest.ReleaseFailsOverFromAnIsolatedSite`, seen failing. The finder's script and its control pass.

**Cost.** While no node can confirm its map, a release takes 1 s. One in the first second of a cut can still be lost; its snapshot expires after 60 s.
