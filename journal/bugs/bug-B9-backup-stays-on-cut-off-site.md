Model-written.

# A backup waited on the losing site of a link cut

| | |
|---|---|
| Found by | A model that tested backup, restore and upgrade. |
| Symptom | `backup create` and the base of `backup follow` never finished during a link cut. |
| Cause | That of `bug-U10-export-hangs-in-link-cut.md`: a cut-off node answered busy, and each partition returned to its node. |
| Fix | U10's. The node answers `unavailable`, and the client tries the other site. |
| Test | U10's `BatchScanContinuesThroughTheSiteThatWinsALinkCut`. The backup commands have none of their own. |
| Cost | Each page of a partition on the losing site still asks its node first. |
