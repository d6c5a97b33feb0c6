# OT2: a rolling restart aborted a scan after a trim, and an export failed behind a slow consumer

Model-written. Found by model-written testers of 0.3.0.

**Symptom.** With the logs trimmed past a snapshot's pin, a rolling restart aborted the scan. Separately, `export` into a pipe failed once one page took its consumer over 65 s.

**Cause.** A holder found the changed keys only in its log, and stopped offering the snapshot without it. `export` did not renew its snapshot while it wrote.

**Fix.** The holder captures its current records, and sends the keys that its log has written between the receiver's capture and that one. It then compares the snapshot with its capture, by a digest of each record, and sends those that differ.
The receiver only echoes the cursor, so 0.3.0 can receive such a transfer. `export` renews the snapshot as `scan` does.

A model-written tester then found that the log is the slow path for a small volume with hot keys, which each page of entries sends again. The holder now also compares if the remaining entries exceed twice the volume's tables.
With 20 scans beside 120 tx/s on 240 keys, a returned site then had the snapshots after 5.5 and 6.5 s, against 24.6 s in one run before.
Passing them on again, from copies that had received them, still took 2 to 4 s each; that was not traced. Status stays degraded meanwhile.

**Rejected.** Holding back the trim would let a scan fill the disk, and would have to yield just when scans are longest. Comparing at the receiver would send every key.

**Cost.** After a trim, the holder reads the volume's keys and small values twice for each snapshot and receiver, at batch priority. It reads no large value that is unchanged.

**Tests.** `SnapshotTransferTest` with seeds 5 to 8, whose disks trim at once; `SnapshotOfferTest.TransferDoesNotReadALogThatIsLongerThanTheVolume`; and `tests/regression/export_to_slow_pipe_aborts.py`.
