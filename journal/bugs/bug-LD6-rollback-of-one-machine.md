# LD6: one machine's rollback discarded a write that the other site held

Model-written. Known as K2 from reading; reproduced on real processes by a model-written tester.

**Symptom.** A copy moved between two disk groups of one machine. After a blackout that machine returned rolled back, and the volume served the older value at once.
The other site's intact copy was overwritten when it returned, without an event. A rollback of all of North did the same.

**Cause.** Recovery took two reopened members in different disk groups as proof, while a write needs two groups and two machines. Nothing compared a returning copy with the history that replaced it.

**Fix.**

- `tally_evidence()` counts reopened members with `count_failure_domains()`, the function that places writes. Recovery and the controller's prediction had a copy of the rule each; both now call it.
- `HistoryCheck` runs before a copy that is not in sync adopts a lineage, as member or as recovering owner, and before an unlisted copy is deleted. If the copy has applied an entry outside that history,
  or its last entry states that such an entry was committed, the node closes the whole disk. The map keeps the reason, so the disk stays closed and unchanged across restarts.
  The event is `DISKS_DIVERGED`, the finding `DISKS_REFUSED`. `replace` and `remove` refuse the disk. See [destructive-commands.md](../decisions/destructive-commands.md) for the options.

**Limits.** A whole site's rollback still serves the older values until the other site returns. A copy's very last entry, if no later one or checkpoint follows it, looks like the unacknowledged entry of any blackout,
and is dropped unless another copy on that disk has closed it first. The transaction's record in its commit log is followed by its release, so those disks are kept. A lineage that was pruned past the entry, 128 epochs later, proves nothing.
A node of 0.3.0 makes neither check; its controllers keep the reason but add only `DISKS_FAILED`.

**Cost.** A volume whose only reopened members share a machine waits for another member. A returning copy with entries outside the history may read one log entry before it joins.

**Tests.** `RollbackTest` and `SiteRollbackTest` (planted bugs `trust_two_disk_groups_of_one_machine` and `discard_a_diverged_copy`), and `tests/regression/site_rollback_discards_copies.py`.
