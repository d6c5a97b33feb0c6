# A full volume refused the resend of a committed transaction

Model-written. Found by a model that tested transactions and scans (`full_volume_refuses_resend`).

**Symptom.** While a volume or disk was full, every resend got `resource_exhausted`, so a client could not settle an unknown outcome.

**Cause.** The space check ran before the id was looked up.

**Fix.** A request that fails the space check reads its id's outcomes, and is refused only if it would have to run.

**Tests.** `FullDiskTest.ResendGetsItsStoredOutcomeWhilePutsAreRefused` fails without the fix. The reproduction passes on real processes.

**Cost.** Such a refusal takes one read for each mutated keyspace.
