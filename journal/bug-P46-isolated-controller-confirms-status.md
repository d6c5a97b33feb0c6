# P46: a newly isolated controller confirmed its status

Model-written. Found by the audit's `random` scenario, seed 5104, with one copy per site. Fixed.

**Shown.** For under a second after South was cut off, two status replies said that all volumes were stopped and that no quorum existed, without `isMapUnconfirmed`. North served every volume.

**Cause.** A controller's map counts as confirmed for 2 s after its last load, but it misses the active controller sooner.

**Fix.** A controller that hears no active controller sets `isMapUnconfirmed`, so `twinstore` asks the other nodes.

**Test.** `ServiceStatusTest.NewlyIsolatedSiteDoesNotConfirmItsStatus`, seen failing.

**Cost.** A status during an election is unconfirmed, and can take 1.5 s longer.
