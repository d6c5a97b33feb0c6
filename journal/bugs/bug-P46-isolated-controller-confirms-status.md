# P46: a newly isolated controller confirmed its status

Model-written. Found by the audit's `random` scenario, seed 5104, with one copy per site. Fixed, with a remainder.

**Shown.** For under a second after South was cut off, two status replies said that all volumes were stopped and that no quorum existed, without `isMapUnconfirmed`. North served every volume.

**Cause.** A controller's map counts as confirmed for 2 s after its last load, but it misses the active controller sooner.

**Fix.** A controller that hears no active controller sets `isMapUnconfirmed`, so `twinstore` asks the other nodes. A model that tested the fix found that `ListEvents` lacked it; both now share the condition.

**Test.** `ServiceStatusTest.NewlyIsolatedSiteDoesNotConfirmItsStatus` and `...ItsEvents`, seen failing. The audit then passed seeds 5104 to 5106.

**Remains.** If the isolated site has the active controller, its status can be wrong for about 0.15 s, until etcd steps down: 1 of 26 cuts, against 7 of 11 before. It has no test.
Requiring a majority of the configured controllers was not tried, because a forced recovery leaves a quorum of fewer.

**Cost.** A status during an election is unconfirmed, and can take 1.5 s longer. For about 0.1 s of a leadership transfer, `twinstore status` exits with 3 instead of 1.
