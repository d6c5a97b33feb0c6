# K3: a listing that omitted a marker let the follower delete a restore's moment

Model-written. Found by reasoning, in [backup-store-trust.md](../decisions/backup-store-trust.md#markers).

**Symptom.** With a store whose listings omit a marker, the follower deleted the base that a restore into another cluster, or an undo, was reading. That command then failed.

**Cause.** A marker's name has its version and time, so only a listing could find it. It was the one deletion that rested on a listing.

**Fix.** A command also appends its marker's name to a log of consecutively numbered objects, `marker-N`. Before it deletes, the follower finds the log's end by reads, reads the entries of the last 30 days, and looks for their markers by name.

**Wrong guess.** The first version wrote the entry after the marker. A command that paused in between lost its marker to a concurrent one that had finished, and was refused. `UndoRevertsEachWriteOnceAndLeavesNoMarker/Pause` found that.

**Rejected.** A fixed number of reusable slots, which needs a safe way to free them. Deleting old entries: reads could then not find the log's start.

**Cost.** One object of under 100 bytes per restore or undo, which is never deleted.

**Limits.** A store that also denies the object in two reads shows an earlier state, which [is undecidable](../decisions/undecidable-losses.md). Entries that another user owns are unreadable, and the command of 0.3.0 writes none; the listing alone finds those markers.

**Test.** `RepositoryTest.ExpiryHonoursAMarkerThatListingsOmit`.

## Hidden segments

This part is open, and no fix was built (`SkipIsExpectedToHideIntactSegmentsAfterTheFeedExpires`). It needs a store that hides the newest segments when the follower starts, and a feed that expires in the seconds before the follower has repeated them. Those seconds, just before a gap, are then not restorable.
The follower cannot prevent it, because the store may still hide them when the feed ends. A reader would need timelines that branch, which [the design](../decisions/backup-store-trust.md#options) has rejected.
