# E8: a total written after the lost period was wrong

Model-written. A model that tested operations found it: `operations/salvage-add-after-gap`.

**Cause.** A commit log holds only an add's delta. The takeover added it to a salvaged total that lacked the gap's adds, after the stated period had ended.

**Fix.** The true total is on no working disk, so the period now covers such an add. Before it ends, the salvage reads the version of each record that the takeover will add to.

**Test.** `LostPeriodCoversAnAddThatIsReplayedOnAnOutdatedTotal`.

**Cost.** The stated period may last until the site's loss.
