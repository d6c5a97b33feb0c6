# B50: an interrupted quarantine blocks `backup follow`

Model-written. Found by a model that tested the fixes of continuous backup.

**Shown.** After a kill between the copy and the removal of a damaged segment, every start failed with "File exists". So did equal damage at one index twice.

**Cause.** `quarantine_message` created the copy exclusively, under a name that depends only on the index and the bytes.

**Fix.** It accepts an existing copy with equal bytes, and adds a random suffix if the bytes differ. Chunks use the same rule.

**Cost.** One more read in that case.

**Not fixed.** From reading: in a full directory the copy fails, so `follow` does not start until space is freed.

**Test.** `RepositoryTest.QuarantineAcceptsAnExistingCopyOnlyIfItIsEqual`.
