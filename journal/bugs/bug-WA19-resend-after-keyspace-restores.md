# WA19: a resend is told that a restore reverted a write that is present

Model-written. Found by a model-written tester; 0.3.0 has it too.

**Symptom.** A transaction without an outcome key wrote to two keyspaces. A new cluster restores the first, adds the second, and restores that. The resend fails with `failed_precondition`, although both writes are in effect. Nothing applies twice.

**Cause.** The first restore skips the commit's cell in the missing keyspace. The second created that cell with every key outside its range reverted, whatever the first cell said.

**Fix.** Before `PutOutcomes` adds a commit to a cell, it reads the commit's other cells, and takes the states outside its range from them. Where they differ, as during another restore, the key is uncertain. That restore visits the new cell too.

**Cost.** One more read per cell that lacks its commit, but only if the map lists another run, or a restore that has written its records. So the first restore of a new cluster reads nothing more while it marks.

**Limit.** A cell that 0.3.0 has created keeps its wrong state until it expires.

**Tests.** `RestoredOutcomeTest.CellInAKeyspaceThatWasAddedLaterGetsTheStatesOfTheOtherKeys`, `tests/regression/resend_after_keyspace_restores_is_refused.py`.
