# Small faults of import and export

Model-written. Found by a model that tested the clients.

**How it showed.** `export` replaced a file that was created meanwhile. `import` wrote 981 rows before it met one outside its token's prefix, dropped a repeated field, and took a repeated key through its old value in every rerun. SIGTERM gave no exit code 3, and left an export's partial file.

**Cause.** The output path was checked only at the start. The token was checked with one read per keyspace. The row parser lacked the API's check of field names. Each row of a key was written in turn. No signal was handled.

**Fix.** The rename does not replace. `GetRoutes` returns the prefixes that the token may write, and the first pass checks every key against them. Repeated fields are refused. With `--overwrite` only a key's last row is written. Both commands handle SIGHUP, SIGINT and SIGTERM.

**Tests.** In `test_commands.py`: `test_export_keeps_a_file_that_appears_meanwhile`, `test_import_checks_that_the_token_may_write_every_row`, `test_repeated_field_stops_import`, `test_import_writes_only_the_last_row_of_a_key` and the two `test_terminated_` tests.

**Cost.** With `--overwrite`, 8 bytes of memory per row, and a third pass if a key repeats.
