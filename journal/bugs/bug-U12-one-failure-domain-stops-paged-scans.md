# U12: with one failure domain left, a scan of several pages was refused as a write

Model-written. A model that tested scans found it: `transactions/one_failure_domain_stops_paged_scans`.

**Cause.** A long scan moves to a replicated snapshot, which takes two log entries.

**Fix.** It stays on the owners' snapshot if one of its volumes has a single domain.

**Test.** `ScanOfSeveralPagesStaysOnTheOwner`.

**Cost.** That snapshot does not survive a change of owner.
