Model-written.

# The advised rerun of a restore deleted acknowledged writes (LD3, K25)

Found by a model-written tester, in three forms. The last two rows come from reading.

| The rerun reverted a finished keyspace after | Cause |
|---|---|
| An interruption after the last `FinishRestore` | A run counted as a rerun only while a restore of its job was unfinished. |
| An interruption without `--at`, while the follower ran | The job's id included the moment, which each run selected anew. |
| An unfinished `--start`/`--end` restore in another keyspace | The run then restored its range undivided, and ignored the finished keyspaces. |
| A concurrent run finished while this one compared | As in the first row. Nothing checked the plan when the run began. |
| Another restore finished a part of an unfinished keyspace | The rerun wrote the whole keyspace. |

**Fix.** A later run of a job may begin only on keys that have been blocked since its first run, and the controller enforces that. [restore-jobs.md](../decisions/restore-jobs.md) has the design, the rejected options and the limits.

**Wrong guess.** The first version refused every repetition of a finished command. See that file.

**A later route.** A model-written tester started two first runs together. The replaced one advised a rerun, and the other closed the job, because its listing from before `BeginRestore` showed no run. The rerun was then a new restore.
The controller now closes no job of which two restores share a key (`OnlyAJobWithOneRunIsClosed`, `tests/regression/concurrent_first_runs_close_job.py`).

**Cost.** One more admin call per restore. After an interrupted or overlapping run, and after a multi-keyspace restore of 0.3.0, a deliberate repetition needs `--job-name`.

**Tests.** `InterruptedBackupCommandTest` suspends a restore before each of its requests, and then kills it, or resumes it during or after a second run, while a client writes every key that is open.
`RestoreLogTest` (the controller's rule, and K25), `JobSelectionTest`, `RestoreRerunTest` and `RestorePlanTest`.
