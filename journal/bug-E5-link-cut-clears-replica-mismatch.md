# An 8 s link cut clears REPLICA_MISMATCH, and the wrong copy serves under HEALTH_OK

Model-written. Found by a model that tested monitoring. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/monitoring/link_cut_clears_replica_mismatch.py`. No fix has been merged.

**Promises:** O17, M4, B13; B7 for the read.

**Steps:** edit one North copy as `follow_runbooks.py` does. A scrub reports it, and the webhook gets `critical`. Cut the link for 8 s (South wins), and heal it.

**Got:** `HEALTH_OK`, 4 healthy copies, and a post `ok`. After failback `get` returns `wrong`. Only the next periodic scrub finds it again: up to 7 days by default.
**Expected:** the finding stays until that copy is replaced or compared again.

**Repeats:** 3 of 3; the wrong read in the 2 where the edited copy became the owner. Control (no cut): stays critical.

**Cause:** `replica_scrubber.cc:41` scrubs again at any epoch change. Line 62 accepts South's two members alone, which agree. `revision_planner.cc:212` overwrites `mismatched_disks`. The differing copy returns by log catch-up, and nothing is due.

**Same mistake:** such a partial scrub also advances `lastScrubSeconds` (by reading). A node restart or suspension did not trigger it.
