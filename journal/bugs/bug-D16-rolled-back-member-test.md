# D16: the test of a rolled-back member failed now and then

Model-written. CI found it.

**Symptom.** In `MemberRolledBackToAnEarlierTermStartsInTheCurrentTerm` the member was replaced instead of restarted.

**Cause.** The test assumed that the witness led until its kill. If another member led by then, that leader had seen the witness
acknowledge the entries that the rollback removed, and rightly required a replacement.

**Failed attempt.** Moving leadership back before the kill, which left the race open.

**Fix.** The test forces an election after the kill. Its assertions are unchanged, and the product is too.

**Test.** With another leader forced before the kill, the former test failed 3 of 3 runs, and the new one passed 6 of 6.
