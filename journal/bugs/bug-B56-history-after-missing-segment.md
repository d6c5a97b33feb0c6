# B56: `backup history` omitted the changes after a missing segment

Model-written. Found by a model that tested the operator's tools.

**Symptom.** It printed a warning and the changes before the gap, and exited with 0.

**Cause.** It prints the timelines, and checked only for damaged segments after them.

**Fix.** After printing, `check_history_gaps` fails for any gap after `--after`: before the first timeline, between two, or after the last. That includes the gap of an expired feed.

**Same mistake.** `undo` continues the last timeline from the cluster's feed, and checks the gaps between timelines. It missed a gap before the first (B61).

**Tests.** `test_missing_segment_fails_history_but_not_undo`, `regression.history_omits_changes_after_gap` and `RepositoryTest.HistoryHasAGap*`.

**Cost.** Until a gap expires, `history` needs `--after` to exit with 0.
