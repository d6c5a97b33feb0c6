# What status may claim, and from which evidence

## Problem

Status was built from one source, the controller's ledger of copies, and printed 0 for whatever that source lacked.

| Fault | Status said |
|---|---|
| All of North's disks failed | North "carries everything": readiness was a CPU projection alone. |
| The witness and both North controllers killed | The two running controllers `down`, and every volume with 0 copies. The text was the same with North's nodes alive (everything served) and dead (nothing served). |
| Disks full, or counters shed | `HEALTH_OK`. |

Reading every field found more of the kind: a disk without a report had 0 bytes, a 0 ms sync time and "never verified"; a site with unknown disks
had "no rebuild room"; a disk that hung without a quorum had no reason; a failed request counted as traffic; and readiness used the load of only those
nodes that answered, which leaves out the overloaded ones.

## Options for "are counters served?"

| Option | Verdict |
|---|---|
| Infer it from the ledger. | The ledger is unknown without a quorum, which is when the question matters. |
| Commit a probe record to each volume. | Not built. It adds 4,096 commits per poll, needs a writer's token and a reserved key, and an idle probe misses overload. |
| Each owner reports the volumes that it does not serve, and each node its recent replies. | Chosen. The list is empty in a healthy cluster, and the check is the one that reads use: a serving mirror with a lease from every member. |

The reports already reach every controller, with or without a quorum. A node that reaches no controller collects the same reports from its peers and runs the
same builder. Writes need more than leases, so a volume also counts as read-only if a member is full, or is hung while nobody can evict it.

A volume counts as stopped only after a second. Every failback passes through a gap of milliseconds, and a critical finding is posted to the webhook at once.

## Copies without a quorum

An owner that holds a lease from every member shows that no later configuration has started, so its copies could be counted without etcd. This was not
built: it would make the count of copies depend on clock rates, and the advice (restore the quorum, stop maintenance) is the same either way. They are unknown.

## Unknown in the API

Sentinel values would be summed by mistake. The fields became `optional`, so they are absent from JSON, and the wire format is unchanged.
A silent controller is `DOWN` only if a quorum says so, because the minority side of a partition cannot tell dead from cut off.

## Events without a decision

An outage of a controller, of the link or of the counters changed nothing in the map, so it left no event. The active controller now samples its own findings once a
second and compares them with the map's latest event of each kind, which needs no new state and survives a change of leader. An end is recorded after 10 s, so that an
intermittent fault cannot flush the 1,000 retained events. Nothing can be written during the loss of a quorum, so that is recorded when it returns.
