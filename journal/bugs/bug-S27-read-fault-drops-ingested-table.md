# One read fault during an ingestion dropped a table, or aborted the node

Model-written. `PowerLossDuringTheReplacementLosesNoOtherVolume` showed the abort in 1 of 36 parallel runs, once the repair of U7 ingested tables. Rebuilds ingest tables the same way. Shown in unit tests only.

**Cause.** RocksDB 7.8 ignores errors when it reads the first and the last key of a table that it ingests. After a failed read of the first block it reports success, and records an empty key range, so every cell of the table reads as absent. After one of the last block it fails an assertion.

**Fix.** `ingest_files` reads both keys first, and checks the status. RocksDB then gets the same bytes from memory, so no fault can occur between the check and the use.

**Test.** `TransientReadFaultDuringAnIngestionIsAnErrorOrHarmless`. Without the fix it finds 0 of 40 cells after a successful ingestion, and then aborts.

**Cost.** Each ingested table is opened once more; not measured.
