Model-written.

# A site that could not write won a link cut

- **Found** by a model that tested failover: no write committed, although the other site could have served.
- **Cause:** the choice counted working disks, not disk groups, and ranked "not drained" above both.
- **Fix:** a site with two working disk groups and current copies of most volumes goes first. Only current commit logs rank higher, because no volume changes its owner without them. A recorded winner stays: the other site has not caught up.
- **Tests:** `ControllerTest.SiteWithOneDiskGroupLosesALinkCutToADrainedSite`.
- **Cost:** a drained site may win a cut.
