# B67: a backup scans outcomes slowly in a keyspace with thousands of volumes

Model-written. Found [on 48 machines](../measurements/where-the-time-goes.md#pushed-until-it-breaks). It is open, and has no local reproduction or test.

**Symptom.** A backup of a small prefix, by the command itself, saved its 220,305 records, and then printed that same count for over four minutes, until the run ended. The keyspace was being split from 1,024 to 4,096 volumes, and had about 2 million outcomes.
With the cluster idle, the command still sent one scan at a time, and each page took 1.2 to 1.7 s: 2 MiB/s.

**Suspected cause.** A keyspace's outcomes are [one partition](../decisions/restore-at-the-limit.md), whatever the prefix, and each page asks every volume. The progress line counts only records.
