# D7: a site dropped its only copy of a large two-site transaction

Model-written. A model that reviewed the commit log had listed it as a limit, and `known/two_site_record_released` showed the loss.

**Cause.** While a commit log was in one site, it kept at most 12 MiB of records that were acknowledged in two sites and logged by their volume in one. It released the others, and the returning site's log copy dropped them before its volume had them.

**Fix.** Such a record always stays. The first 12 MiB take no room from new transactions, and the rest does, so the bound on a log's size is unchanged.

**Test.** `L10TwoSiteRecordIsKeptWhateverItsSize` finds no record without the fix. The reproduction and its control pass.

**Cost.** If more than 12 MiB were in flight in one log when a site was lost, that log has correspondingly less of its 48 MiB, and of its 24 MiB for batches, until the volumes are in both sites again.
