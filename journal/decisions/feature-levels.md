# Rolling upgrades by feature levels

Model-written.

## Problem

Peers required equal protocol versions, so every upgrade stopped all processes, and a rollback needed a copy of every disk. Two incompatible builds both called themselves 0.2.0.

## What decides the format

| Option | Verdict |
|---|---|
| Each connection negotiates a version, and the sender encodes for it | A log entry is written once and read by any member, also after a rollback. So the format cannot follow the connection. |
| The level rises by itself once all processes are upgraded | The last restart would end the chance of a rollback, before anyone has watched the release. |
| **A level in the map, raised by an operator** | Chosen. The hello only refuses releases that have no level in common. |

## Keeping an old release out

The first design fenced old processes in the transport: each connection would carry the level, and a raise would close those to older peers. It needed the level to spread ahead of any data, because a
new node with an outdated map passes entries on. It was dropped on paper, since the map already has the needed order. A node serves a disk only with a map that has registered its current incarnation. That
revision either follows the finalization, and the old release stops at it, or precedes it, and the controller must have known.

"Must have known" had a hole: a new active controller can hold a report of the former process for 400 ms (F2). The report's map revision closes it.

An old process without disks can still forward requests for the milliseconds until it sees the map, as any node with an outdated map does. Hence the rule that replies use the format of their request.

A check that the map's level is not too *low* was written down and dropped. A controller without a state file replays etcd from its last compacted map, whose level may be outdated, and would stop for no reason. The release that first drops a level must add it, against a confirmed map.

## Unknown fields

Protobuf keeps them in copied rows, and a test with a marked map found no planner that rebuilds a row. Reading found one loss: `settings set` rewrote the list of values from the names that it knew.
A volume's configuration and a new table of the map do not survive, so they need a level.

## A second build

| Option | Verdict |
|---|---|
| A flag that lowers the level of one binary | It still reads the new format, so a premature write would pass. |
| A patch and a second build tree | Honest, and 12 core-minutes in each `make test`. |
| **The same objects, linked with two replaced files** | Chosen. It costs two compilations and a link. The current build really lacks the code for level 2's author format. |

The limit: that feature is small, and changes no file of the storage layer.

## The version

The commit is a weak symbol that only the program `twinstore` defines. In the library it would relink every test program after each commit.

## Checks

| Check | Result |
|---|---|
| `test_rolling_upgrade.py`: 33 restarts in three passes and a finalization, at 100 commits and 100 lookups a second, on a busy machine | Three runs of 5,347, 4,754 and 4,735 commits. No request was refused, failed or timed out, and the longest gap of a volume was 0.08 s. |
| The same with a next release that ignores the level | Fails after the rollback: the feed names the client's address as the token. |
| F1, F2, F3, the check of a disk's outline and the unknown settings, each removed | A scripted test fails for each. F1 also fails 7 of 10 random seeds; F2 fails none of them. |

## etcd 3.5

Debian 13 has 3.5.16. Its source has the same frames and record types in the write-ahead log, with one more field in a snapshot record; the same `raft.status`; the same commit index in heartbeats; and one learner.
Its changelog makes a member list linearizable only on request, which the controller does not make. `etcd_test` and the labs of controller recovery and changes passed on it unchanged, and a lab went from 3.4 to 3.5 one controller at a time.
`make test` still runs Debian 12's 3.4 only.

etcd 3.4 exits on the data of a cluster that has run 3.5 everywhere, and the supervisor takes such an exit for damage. So a marker file refuses the downgrade before etcd starts.
