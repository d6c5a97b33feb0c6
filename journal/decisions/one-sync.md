# One sync per commit, and durability as a lower bound

Model-written.

## Problem

Release 160e5a6 promised that a resend repeats the first reply's `durability`. After a site fails, the other site's disks look the same whether or not the lost site had synced the last records.
To keep the promise, every member synced a second fact before each commit: that the other site has the record ([the history](../bugs/bug-E7-durability-changes-on-resend.md)).
That cost a sync in every commit's latency, a notice and a second acknowledgement for each member, and a lineage write of up to 1.5 KB per entry. It still failed for the records of 0.2.0, which lack the fact (E7).

With one sync, a label can be true or the same on every resend, but not both. The requirements ask only for truth.

## The rules

- **D1.** An owner says `TWO_SITES` only if the record's label does, and it knows that both sites have the record.
- **D2.** A record stays until its volumes hold it in both sites if its label says `TWO_SITES`, whatever this owner has replied.

So every reply is true, and a weaker resend takes nothing from the first reply.

## How a successor knows

| Option | Result |
|---|---|
| Keep the lineage's ranges of single-site versions, and write them at epoch starts | Exact for records below the known commit index. It keeps 70 lines, a stored format, and special cases for salvages and for lineages of 0.2.0. |
| Report every inherited record as `TWO_DISK_GROUPS` | No state, but one node's failure weakens resends while both sites work. |
| **Use the map's `has_single_site_writes`, as volume owners already do** | Chosen. `DurabilityTracker` existed for the volumes, so the commit log needs two lines, and nothing is stored. |

The chosen option understates more records than the first: during a site outage, all those whose outcome no volume had logged, which is about the last 60 ms, instead of the last entry or two.
It can also say `TWO_SITES` after the first reply said `TWO_DISK_GROUPS`, if the other site has caught up meanwhile. D2 makes that true.

## Cost

A record that is labelled for two sites and commits in one, which happens during the 0.4 s of a failover, now stays for the whole outage. Before, its owner released it.

## Tests

The simulator's `durability` invariant already compared every reply, resends included, with the disks, and checks each release against the strongest reply. It is unchanged.
The audit accepts differing labels only for a transaction that spans a site failure. The planted bugs `d1_*` and `d2_*` remove each rule, and all three are caught. 2,000 seeds passed.
