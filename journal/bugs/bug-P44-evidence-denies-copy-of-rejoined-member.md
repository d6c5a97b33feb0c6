# P44: the evidence of `accept-loss` denies the copy of a former member that has rejoined (open)

Model-written. Found in the simulator by the model that fixed [P42](bug-P42-former-member-trusts-hung-members.md).

**Symptom.** A former member is chosen as a replacement before it has deleted its copy, and the full copies fail before it is in sync. The evidence says "no disk has a full copy, so ALL ITS RECORDS MAY BE LOST".
The salvage uses the earlier copy all the same, so the evidence only overstates the loss.

**Cause.** The planner adds the disk as an empty member, and a node reports the content only of unlisted copies.

**No fix yet.** Giving the member a `last_full_epoch` would let ordinary recovery rely on a copy that the map had dropped. Reporting it as a retained copy does not help, because live appends leave a gap in its log, so it no longer counts as full. Neither was implemented.

**Tests.** `RejoinedMemberTest.EvidenceIsExpectedToDenyItsEarlierCopy` is an expected failure. `RejoinedMemberTest.SalvageUsesItsEarlierCopy` shows that the records are restored.
