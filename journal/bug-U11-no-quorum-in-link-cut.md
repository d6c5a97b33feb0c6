# No quorum in link cut

Model-written. Found by a model that tested failover. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/failover/no_quorum_in_link_cut.py`. No fix has been merged.

**F20.** All five controllers run and the witness reaches them all, but the quorum does not return.

Steps: cut the link; kill and start the witness and south-c1.

Got: no quorum for the 50 s observed. The witness says "members with a later or equal log resume first". south-c1 says "the members that are absent or empty may have held a later map". All five logs have the same index. Healing the link ends it.
Expected: the witness resumes, as it does when it alone restarts.

Repeats: 3 of 3. Control (no cut): the quorum returns.

Cause: each controller decides from its own view. The witness sees five holders, and `select_voters` (`start_policy.cc:132-146`) picks south-c1 on a tie. south-c1 sees three, so it waits (lines 201-205). A waiting member never counts as stalled (`supervisor.cc:239`, `279`), so it never yields.

No site is down and no controller is absent.
