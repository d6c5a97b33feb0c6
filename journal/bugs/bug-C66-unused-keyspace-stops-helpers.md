# C66: an unavailable volume fails helpers that use only another keyspace

Model-written. Found by a model that tested the helpers' reruns. Open.

**Shown.** With one of four north volumes unavailable, helpers that used only south keys got `unavailable`: 7 of 40 commits after the upgrade from 0.2.0, and 5 of 40 failing functions on any cluster.

**Cause.** `list_lookup_only_queries` reads the round's id in every keyspace that the token may write, and an error there fails the round. A round without mutations always does so, and any round for about a day after the upgrade. After a restore from another cluster, rounds read the restored keyspaces.

**No fix.** It is the cost of finding an earlier run's commit in an unused keyspace; see [C48](bug-C48-released-failure-hides-later-commit.md). Ignoring the error would let a rerun apply twice, or report a committed transaction as failed. A first run under a generated id needs no lookup, but its request does not identify it.

**Workaround.** A token that may write only the keyspaces in use.

**Test.** The expected failure `tests/known_issues/known/unused_keyspace_stops_helpers.py` shows the failing functions, which need no build of 0.2.0.

**Unreliable set-up.** A disk fails only at its next I/O. The controller often reacted to the first disk's error, and the volume was copied from the other node's memory before the second disk failed. The set-up now pauses the controllers until both have failed. It then succeeded in 16 of 16 runs, and in 4 of 4 controls.
