# When a restore command may write a keyspace again

Model-written. The bugs are in [bug-LD3-rerun-deletes-writes.md](../bugs/bug-LD3-rerun-deletes-writes.md).

## Problem

Each keyspace takes writes as soon as it is restored, and an interrupted command advises a rerun. Release 0.3.0 inferred from the map's list whether a run continued another. Whenever a premise of that inference failed, it restored everything.

## The rule

A job's first run blocks all of its keys in one map revision. A later run may begin only on keys that have been blocked ever since (`find_restore_job`). The controller checks that in the revision that would begin the run, so no comparison can be outdated.
The rule rests on the unfinished entries, which the map never drops. It needs no finished entry, so those may be summarized.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the record is | The existing list of restores, by `job_id`. A controller of 0.3.0 keeps it, and `controller recover` merges it. | A table of jobs: 0.3.0 would not update it, so it would be wrong after a rollback of the upgrade. |
| The unit | Key ranges. A rerun also omits the part of an unfinished keyspace that an urgent restore has finished. | Keyspaces: the writes to that part would be reverted. |
| How to ask for a new restore | `--job-name`, which is part of the job's id. | A flag such as `--new`: the advised rerun repeats the flag, and reverts the writes again. |
| A repetition after a success | A new job, if the job had one run and that run has printed its result (`is_job_closed`). | Always refusing it. This was built first. It breaks every script that resets a cluster from one backup, which 0.3.0 documents, and the reproduction itself repeats the command after exit code 0. |
| Closing a job that had several runs | Never. Someone was told to run it again, and may still do so. | Closing after any success: a colleague's rerun would turn that advice into a new restore. |
| A rerun of an ended job | It compares, and exits with 0 if nothing differs, or else with 2. | Always 0: an operator who wants the records back would be told that they are. |
| Keys that another job has released first | The rerun restores the rest, compares them, and exits with 2 if they differ ([WA16](../bugs/bug-WA16-rerun-claims-omitted-keys.md)). | Refusing the rerun: its other keys would stay blocked. |
| No `--at` | The id has the backup's `repository_id` instead of the moment ([LD11](../bugs/bug-LD11-restore-takes-other-backups-moment.md)), and the rerun takes it from the map. The controller refuses another moment under that id. | Printing the `--at` in the advice: the runbook says "the same command". |
| A list that reruns fill (K25) | A run that the same job has continued counts as ended, and is summarized under pressure. Ten runs of 256 keyspaces fit. | A higher limit. |

A run fixes its job's id when it starts, so one that overlaps a successful run is refused although that run closes the job.

## Limits

- While the active controller is of 0.3.0, only the command checks the rule, just before `BeginRestore`. Two concurrent runs can then still race for the length of that call. Such a controller closes no job, so a repetition needs `--job-name`.
- A run that starts after the only run has printed its result is a new restore, even if the operator did not see the output. No design can tell it from a deliberate one.
- If two first runs start together, and one gets a signal between its comparison and its `BeginRestore`, it prints the advice, and the cluster never learns of it.
- The map forgets an ended job once the list exceeds 16 KiB and the job is older than the retention of outcomes, or once the list exceeds 128 KiB.

## Wall clocks and versions in `src/backup`

| Use | Verdict |
|---|---|
| A marker's name, and which markers a finished command removes | It was identity and order. The name is now random, and a command removes only the markers that it listed before it created its own. |
| A marker's 30 days | An age. It counts from the cluster's version, and ends only once the follower's clock and the saved version agree. |
| The version of a snapshot without volumes | It was the machine's clock, and is part of a job's id. It is now a version of the cluster. |
| Whether a format 2 backup is 24 hours old | An age across clusters, which only wall clocks give. The machine's clock and the cluster's must now agree. |
| The outcomes of a moment, an undo's gap, the base interval, `--share-days` | They took a difference of versions for a duration: [WA12](../bugs/bug-WA12-version-difference-as-duration.md). |
| Retention | It needs both clocks to agree, so a step can only lengthen it. Unchanged. |
| The pauses between verification passes | A step starts a pass early. Unchanged. |
