# E8: a salvage dropped an undelivered add

Model-written. A model that reviewed the commit log had listed it as a limit, and `known/salvage_drops_undelivered_add` showed it.

**Cause.** The salvage applied every record that had voted before the gap's end at the gap. If no entry had logged it, later sums and snapshot cells overwrote it.

**Fix.** The state at the gap's end says which records the lost entries applied. An epoch's first entry carries it when a member is syncing. [recovery-evidence.md](../decisions/recovery-evidence.md) lists the rejected options.
Without such a state, as in entries of 0.2.0, the vote's epoch still decides.

**Test.** `SalvageAppliesRecordsThatStayUndeliveredThroughTheOutage`.

**Cost.** About 25 bytes per commit log in such an entry, as a new command kind that 0.2.0 cannot read.
