Model-written.

# `backup undo` did not list a put of the earlier value

| | |
|---|---|
| Found by | A model that tested the fix of E3. |
| Symptom | A job added a fee of 50 to 0, and the customer paid with a put of 0. The undo said `already_reverted` and exited with 0, although the customer is owed 50. |
| Cause | The planner took a put of an equal value for a reversal. Its model compared only values, so it agreed. |
| Fix | That inference is gone. Only an undo or a recorded restore reverts a job; any other put or delete is `changed`. |
| Tests | `UndoPlanTest.PutOfTheEarlierValueIsListed`. The model now requires that an `already_reverted` record has no write of the job in effect. Both fail without the fix. |
| Cost | A record that was repaired by hand is listed. |
