# C64: a batch of an interrupted `import --overwrite` erased later writes

Model-written. Found by a model that tested the clients' connections. No release had this bug.

**Symptom.** The importing machine lost its network for 15 s. The import exited, its rerun succeeded, and a client added 45 to an imported record. The kernel then retransmitted the first import's commit, which erased the add.

**Cause.** An attempt to fix [C11](bug-C11-import-starves-on-skipped-row.md) for `--overwrite` retried a batch without conditions after a conflict. A rerun has other transaction ids, so only the conditions reject a delayed commit.

**Fix.** That change is reverted.

**Test.** `RetriedOverwritingBatchKeepsItsConditions`.

**Cost.** `import --overwrite` again fails on a record that changes between every read and commit.
