# Upgraded nodes stopped those that still ran 0.2.0

Model-written. Found by a model that tested the fixes after 0.2.0, in one run without a control.

**How it showed.** Two of eight nodes were restarted with the new build, and three nodes of 0.2.0 exited.

**Cause, by reading.** The salvage fix logs a command kind that 0.2.0 cannot read, under the same peer protocol version.

**Fix.** The peer protocol's version is 4, so the builds refuse each other. The fix has no test of its own, and the finder's script was not run again.

**Cost.** The upgrade stops every process once.

**Left.** The disk format's number is still 3, so 0.2.0 does not refuse disks that it cannot read. Both builds report the version 0.2.0.
