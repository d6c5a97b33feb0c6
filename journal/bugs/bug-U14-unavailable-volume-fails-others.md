# One unavailable volume fails commits to healthy ones

Model-written. Found by a model that tested earlier suspicions. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/known/unavailable_volume_fails_others.py`. No fix has been merged.

**Promises:** B11 (G17 admits it).

**Steps:** With one copy per site, fail both disks of one of four volumes. Commit to another volume.

**Got:** 24 to 30 of 100 commits are `unavailable` after 3 s.

**Expected:** All commit.

**Repeated:** 4 of 4. Control: exit 0.

**Cause:** `src/transaction/outcome_location.cc:12-13`: the id alone selects the outcome's volume.

**Not fixed.** Only that volume knows whether the id has run. Storing the outcome elsewhere meanwhile could apply a resend twice (C6), and choosing the volume by the keys did so in 0.1.0.
A second copy of the outcome in a written volume would recognize an identical resend, but not the same id with other keys, which must be refused too.
A majority of three outcome volumes would recognize both. It triples the outcomes' locks and writes, and does not cover outcomes that are already stored.
