# B67: a backup scanned outcomes slowly in a keyspace with thousands of volumes

Model-written. Found [on 48 machines](../measurements/where-the-time-goes.md#pushed-until-it-breaks).

**Symptom.** A backup of a small prefix saved its 220,305 records, and then printed that same count for over four minutes. The keyspace was being split from 1,024 to 4,096 volumes, and had about 2 million outcomes, which were read at 2 MiB/s.

**Cause.** A read asked a volume for twice its share of one page, which is 8 records of 4,096 volumes. Each read opens all outcome files of its volume. After two splits, three quarters of those records also belong to other volumes. The progress line counted only records.

**Fix.** Each further read of a volume is twice as large, up to 256 records and the volume's share of 48 MiB. Progress counts outcomes.

Four nodes on six shared CPUs, at a load average over 100; 256 volumes split to 1,024; 119.5 MB of outcomes. The cluster was restarted for each of the alternating runs.

| `backup create` of an empty prefix | Seconds |
|---|---|
| 79dd4b22 | 70.4; 70.1; 68.1 |
| With the fix | 9.9; 12.5; 10.7 |

**Cost.** A long scan of many volumes holds up to 48 instead of 8 MiB of records ahead, within the node's memory budget.

**Remains.** A keyspace's outcomes are still [one partition](../decisions/restore-at-the-limit.md), which one node merges. 4,096 volumes were not run.

**Test.** `ScanReadAheadTest`.
