# B65: a restore omitted one of two adds with the same id and version

Model-written. Found by reading, after seed 7014065 showed that two transactions can share both.

**Cause.** `ChangeIndex` sorted changes by key, version and transaction id, and a second change with those replaced the first. Adds to one key do not conflict,
two coordinators can choose the same timestamp, and two offices may use one id with their own outcome keys. Restores to a moment, histories and undo then lacked one delta. The stored backups are complete.

**Fix.** A sequence number replaces the id. The index no longer drops duplicates, and gets none: a timeline is one feed, and each segment is stored with the token after its changes.

**Rejected.** Adding the delta and the resulting sum to the key would still merge the first and last of +1, -1 and +1.

**Test.** `KeepsAddsThatShareATransactionIdAndAVersion`. It was not reproduced on a cluster.

**Other uses, from reading.** Commit logs, applied records and pending writes identify a record by log and timestamp. Outcomes use the id and a name. The feed uses log positions.
An undo selects a job by an id prefix and a range of versions, so it covers both transactions, as documented.
