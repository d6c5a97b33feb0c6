# Hot keys

## Problem

With Zipf 0.9 keys and a 4 ms link, Twinstore stopped at 820 tx/s and PostgreSQL at 616. The hottest key is in about a fifth of the transactions, and both
systems held its lock for one link round trip per write. No tuning can double a rate that the link bounds.

## Options

| Option | Verdict |
|---|---|
| Let puts commute, the highest timestamp winning | Wrong without synchronized clocks. T2 is prepared on x and waits elsewhere; T1 overwrites x with a higher timestamp and is acknowledged; T3 then starts and reads T2's other key before T2 locks it. That is a cycle through real time. |
| The same, but the reply waits for the concurrent writers | A writer can arrive after the vote has left, so every transaction would need another round. |
| Log a dependency, and derive the timestamp from the predecessor's | Dependencies can form cycles across volumes, and a logged prepare cannot be refused. It needs wait-die, which aborts on network jitter. |
| A lock round before the prepares | Correct, but uncontended transactions pay for it, or the coordinator has to predict contention. |
| **Release to overwrites at the lock point** | Chosen. |

## Choice

Two-phase locking fixes a transaction's position once it holds all its locks; mirroring only decides whether it commits. A put that has no condition on its key does not
depend on that outcome. So when one has to wait, the holder's coordinator collects the prepares' timestamps before they are mirrored, and sends their maximum as a tentative decision.
The overwrite then prepares above it. Uncontended transactions send no further message, and a single-volume holder needs none.

| Hazard | Rule |
|---|---|
| The overwrite's decision arrives first, and the older value is applied last | A decision is logged only when no earlier holder of its keys is left. A new owner inherits in timestamp order. |
| An owner fails before mirroring its prepare, and its successor prepares the resent message at a later timestamp | A prepare names its owner's first epoch. After asking for tentative votes the coordinator no longer updates it, so the successor refuses and a new attempt starts. |
| A chain of overwrites never leaves a moment for a read | No overwrite follows while an earlier read waits, whatever its priority. The waiting reads and then the waiting writes each go as one group. |
| A holder stays undecided, and acknowledged followers keep their other keys locked | At most 64 holders per key. Those keys get followers too, so nothing follows in a volume while a decision has waited 1 s for its predecessor. |

Our first plan had every new owner refuse the prepares sent to its predecessor. That is simpler, but repeats every transaction that waited during a failover.

Each of the first two rules, and the timestamp, has planted bugs in `sim/planted_bugs.toml`. Random seeds caught three of the four; only a scripted test catches the resent prepare.

## Result

[Later changes](hot-key-coordination.md) replace the rule for reads, and choose the coordinator.

The first run, on 8 cores with 4 nodes, reached 3,240 tx/s. [performance-0.1.md](../measurements/performance-0.1.md) has the comparison. A transaction with a condition on the hot key gains nothing: it must
see the previous write, and all but one of the concurrent ones fail anyway.
