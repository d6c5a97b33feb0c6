# Failover was reported ready during a cut between the witness and a site

Model-written.

**Found by** a model that tested failover: `witness_cut_reported_ready`.

**Cause.** Readiness counted the voters that the active controller hears, not those that hear each other.

**Fix.** A site has a takeover obstacle unless one surviving voter exchanges reports with a quorum of them. Health and findings do not change.

**Test.** `StatusNamesTheSiteThatIsCutOffFromTheWitness`.

**Cost.** None. A cut of etcd's peer port alone is not noticed.
