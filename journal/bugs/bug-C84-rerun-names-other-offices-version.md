# C84: a rerun's error names another office's version

Model-written. Found by a model that tested the fixes of C80 and C81.

**Symptom.** Offices A and B each committed `receipt.1`, A first. A's rerun mutated only a key that both may write. Its `already_exists`, or `failed_precondition` with 0.2.0's helper, named B's version. Nothing was applied twice.

**Cause.** B's token could have sent that request, so both commits gave an error. `choose_verdict` kept the newer one.

**Fix.** Among errors of equal rank, a round gets the one about a commit with the caller's prefixes, or else with the same read keys. Only the message changes.
If the caller's prefixes match neither commit and both read the same keys, nothing identifies its earlier run, and the error names the newer commit.

**Failed attempt.** The first fix also preferred a plain `Commit` with the caller's prefixes. A model that tested it showed that after a wider token, and across the upgrade. Such a commit now ranks last
(`RerunWithAWiderTokenDoesNotGetTheVersionOfAPlainCommit`, seen failing).

**Test.** `HelperRoundTest.RerunWithOnlySharedKeysGetsTheVersionOfItsOwnCommit`, which fails without the fix.

**Cost.** No further read.
