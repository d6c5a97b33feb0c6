# U12: with one failure domain left, volumes whose owner failed served no read

Model-written. A model that tested transactions found it: `transactions/one_failure_domain_stops_reads`.

**Cause.** A new owner serves after its epoch start has committed and every commit log has answered. Nothing commits in one domain.

**Fix.** Meanwhile it answers a `Get` from its applied records, if neither its unapplied entries nor any log's records write the keys (L17).

**Rejected.** Applying the uncommitted entries: a later recovery may drop them, and applied state cannot be undone.

**Tests.** `SingleDomainTest`.

**Cost.** One message to every commit log per read in that state. A recovery now also waits for an unreachable sole in-sync member that was a new owner, as it did for one that kept its ownership.

**Open.** Such a volume serves no `GetTransaction`. Separate entries cover [pending writes](bug-U12-pending-writes-stop-reads.md) and [a restart](bug-U12-restart-of-last-copy-stops-reads.md).
