# P44: the evidence of `accept-loss` denied the copy of a former member that had rejoined

Model-written. Found in the simulator by the model that fixed [P42](bug-P42-former-member-trusts-hung-members.md).

**Symptom.** A former member is chosen as a replacement before it has deleted its copy, and the full copies fail before it is in sync. The evidence said "no disk has a full copy, so ALL ITS RECORDS MAY BE LOST".
The salvage used the earlier copy all the same. A stale copy on a rolled-back disk gave the same statement.

**Cause.** It shares one with [P39](bug-P39-evidence-denies-listed-full-copy.md) and P40: the evidence came from the map, and the salvage from the disks. The map records roles, not content, so each way in which a disk could keep data
without the role needed a patch. The last one forged stale copies into a temporary row.

**What did not work.** Giving the member a `last_full_epoch` would let ordinary recovery rely on a copy that the map had dropped. Reporting it as a retained copy did not help, because live appends leave a gap in its log, so it was not "full".
That was the wrong question: a salvage needs a base, and crosses gaps.

**Fix.** While a volume has no working in-sync member, each node reports every copy of it: whether it has a base, and the version from which writes may be missing, which is the value that a salvage records as the start of the loss.
`list_salvage_sources()` turns the reports into one list, from which come the evidence, the assembling disk and the disks that the salvage reads. The map only adds a later time for a copy that it knows to be full, and stands in for a disk that is cut off.

**Limit.** During an unfinished salvage the evidence still says that no full copy is known, because the salvage moves a base across gaps.

**Tests.** `RejoinedMemberTest.EvidenceAndSalvageUseItsEarlierCopy` and `StaleCopyTest.EvidenceAndSalvageUseARolledBackCopy` also compare the stated time with the period that the salvage records.
