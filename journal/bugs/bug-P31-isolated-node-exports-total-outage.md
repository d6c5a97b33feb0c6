# P31: an isolated node fired the alert for a total outage

Model-written. Found by a model that tested the operator's tools.

**Symptom.** One node lost its peer network but could be scraped. Every commit succeeded, yet the maximum of `twinstore_finding` over the nodes was critical for `COUNTERS_NOT_SERVED`.

**Cause.** Without a quorum, status covers only the nodes that report. The metrics did not say so, and the rules took the maximum over all nodes.

**Fix.** Nodes export `twinstore_map_confirmed`, and the rules ignore a node without a quorum while another node has one. Nodes without a quorum that are under half of all nodes, and no majority of a site, export health and service as unknown. A larger part still exports its findings: an isolated site cannot tell its isolation from the loss of the other site and the witness, which must alert.

**Cost.** A user's own query needs the filter in monitoring.md; a plain `max` still shows an isolated site's view. If only such small parts are left, the critical alert is `TwinstoreHealthUnknown`, after 1 min. After the loss of the quorum, an alert may wait one more scrape interval.

**Test.** `Metrics.IsolatedNodeExportsTheClusterAsUnknown`, "an isolated node's findings count only while no node has a confirmed map" in `tests/monitoring/alerts_test.yml`, and `test_metrics_are_valid_and_cover_rules_and_manual`.

**Expected failure.** `OutageKnownIssueTest.IsolatedSiteIsExpectedToExportAFalseOutage`.
