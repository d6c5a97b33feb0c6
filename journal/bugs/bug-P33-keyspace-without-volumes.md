# P33: `keyspace add` during an outage added a keyspace without volumes

Model-written. Found by a model that tested the operator's tools, and by one that tested the core.

**Symptom.** With one copy per site and one site down, `keyspace add` succeeded but no volume was created. Feeds, backups and scans of all keys failed until the site returned.

**Cause.** Placement chose one disk per site, and creation needs two. The controller also committed the keyspace without checking that its volumes could be placed, and created them in a later revision. That revision waited for 10 s without a disk state change if any disk was down, so a flapping disk had the same effect.

**Fix.** Placement takes a second independent disk in the surviving site. One map revision adds the keyspace and its volumes, and the request is refused if they cannot be placed. Only a cluster that has no volumes yet still creates them later.

**Cost.** New volumes no longer wait for a disk that is briefly down, so rebalancing may have to even them out. The command is refused while no two independent disks are up and not draining.

**Tests.** `KeyspaceAddTest.SurvivingSiteServesNewKeyspaceWithOneCopyPerSite`, `ControllerTest.KeyspaceAndItsVolumesAreAddedAtomicallyWhileANodeIsDown` and `ControllerTest.KeyspaceIsRefusedWithoutTwoIndependentDisks`.
