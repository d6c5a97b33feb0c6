# Four small faults of import and export

Model-written. Found by a model that tested the clients. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/clients/import-export-small-faults.py`. No fix has been merged.

Each repeated 2 of 2; the control passes.

1. **K16.** A file created during an export is replaced without `--overwrite`. `src/cli/import_export_commands.cc:144` checks only at the start; line 160 renames unconditionally.
2. **K17.** With a prefix token, line 1002 lies outside the prefix. Expected: nothing written, and that line named. Got: 981 rows written, exit 3, "the batch from line 8" and "Run it again". Line 47 checks only each keyspace's first row.
3. **K17.** A JSON row with two `key` and two `value` fields imports only the second, with exit 0 (`src/client/record_row.cc:60`). The API's decoder has a check for this.
4. **K18.** A rerun with `--overwrite` writes both rows of a duplicate key again, so the record passes through its old value (`src/client/importer.cc:73,187`).

**Seen once, not in the script:** SIGTERM ends `import` with 143, not 3, and leaves `export`'s `.partial-` file of records. With standard error closed, `export --output` wrote a progress line into the file and exited 0.
