# When a backup task has stalled

Model-written.

## Problem

A node answered the polls of a task whose thread was blocked in a hung mount, so the task never moved. Three scripts still ran after 200 to 280 s.
A deadline must not move the tasks of a cluster that is merely busy, since the command alone needs days for 30 TB.

## What counts as progress

Only the last two options were built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| A probe of the store and the cluster before each task | Misses a mount that hangs later. |
| New records | A task reports them once per chunk, and has none while the cluster refuses it as busy. It remains the only sign from a node of release 0.3.0. |
| A timeout on each call to the store | A thread in a hard NFS mount cannot be interrupted, and it misses a node that is cut off. |
| The count of calls to the cluster and reads of the store | Passed the scripts with a hung store, but not the one with a link cut. Tasks of a node that was cut off lasted 86 to over 130 s, because such a node refuses some calls as busy. |
| **That count, while the node passes its readiness check** | Chosen. A busy refusal counts, and so does a wait for the command. A call to the cluster ends within the command's `--timeout`, so that is the deadline, with a minimum of 15 s. |

A store that needs longer than that for one chunk of 16 MiB looks hung. Its tasks then end up in the command, which has no deadline; a larger `--timeout` keeps them on the nodes.

## Which node is tried next

After a failure, a node ranked last for 30 s, but was still chosen if the others were full or had failed too. With a timeout for each try, that repeats the stall.
Excluding each node that fails would give the command all the work after one pause of the whole cluster, or after a full disk has refused each task.
So only a run that has waited for half the timeout, and handled no record, excludes its node, for ten timeouts.

## Why a moved task needs no fence

The command cannot wait for a blocked task to end, so that task may write at any later time.

| Late write | Why it is harmless |
|---|---|
| A chunk | It is created only if its name is free, and continues the stored chunk before it. Each base has its own names. |
| A record, while the restore runs | It is the backup's state of that key, on the condition of the version that the batch has read. |
| A deletion that frees space | It is not the backup's state, so its condition is the version that the scan saw, which has another value than the backup. |
| Any record, after the restore has ended or been replaced | The owners refuse the restore's transaction ids. |
