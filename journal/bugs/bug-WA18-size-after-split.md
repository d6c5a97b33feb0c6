# WA18: the size of a split keyspace looked too small

Model-written. Suspected in a model-written measurement on 48 machines. It is not a bug.

**Symptom.** After `state` was split from 1,024 to 4,096 volumes, `status` gave 31.6 GiB for it, and 48.8 GiB for each of the other two keyspaces, which were taken to be equally filled.

**Explanation.** `twinstore-lab fill` gives each volume an equal share, not each keyspace. With 1,536 volumes in each of the others, `state` got two thirds as much: 32.5 GiB.

**Check.** In a lab with 620 MB of photos, `state` was split from 16 to 64 volumes, and each keyspace was scanned:

| Keyspace | Scanned values, MiB | `status`, MiB |
|---|---|---|
| `north` | 211.6 | 222.7 |
| `south` | 194.8 | 206.4 |
| `state`, before the split | 185.0 | 190.8 |
| `state`, 16 s after it began | | 469.5 |
| `state`, 32 s after it began | 185.0 | 185.6 |

The size fell by 3% in both clusters. It is too high while the volumes delete their foreign cells, which the planner of splits allows for.
