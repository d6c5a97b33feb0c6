# B56: `backup history` omits the changes after a missing segment

Model-written. Found by a model that tested the operator's tools.

**Cause, from reading.** `print_history` calls only `check_timeline_end`, which skips missing segments; a restore also calls `check_next_segment`.

**State.** Open, and not attempted. Sharing that check should fix it.

**Expected failure.** `known/history_omits_changes_after_gap`.
