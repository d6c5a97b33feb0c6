# Offices that used one id at the same time refused each other

Model-written. Found by a model that tested the core.

**How it showed.** 190 offices with disjoint prefixes committed under one id within 2 s, and 125 were refused as busy.

**Cause.** They share one chain. Each request read it one slot per round trip, wrote every slot again, which failed all concurrent requests, and gave up after 8 rounds.

**Fix.** A chain is written again only if a slot is missing or older than the latest timestamp sample. A long chain is read ahead. A request that loses a slot reads only the new ones, and goes on until its deadline while the chain grows.

**Rejected.** A slot name derived from the token's prefixes: a resend with a rotated token would not meet the first request, and could apply twice.

**What remains.** Commits under one id in one keyspace still run one after another, so a burst that needs longer than its timeout fails in part.

**Test.** `OfficesThatShareAnIdDoNotRefuseEachOther`.

**Cost.** The read of a chain with several slots also asks for absent ones.
