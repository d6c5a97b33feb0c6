# An imported row is conditional on its version

Model-written.

## Problem

Export, edit and `import --overwrite` is the command's only bulk update. It ignored the exported versions, so a licence that a counter suspended in between became valid again,
with exit code 0. Of 500 skipped rows, one was named. And a record that changed between every read and commit failed its whole batch of 500 rows at the timeout.

## Options

| Option | Result |
|---|---|
| An `--if-version` switch | The default still loses acknowledged writes. Rejected. |
| Every row with a version is conditional, also without `--overwrite` | The shortest rule, but a plain import of an export could then write nothing: neither into a new cluster nor to bring deleted records back, which are its only two uses. Rejected. |
| Conditional under `--overwrite`, where a deleted record counts as changed | Chosen. A plain import still only creates records. `--ignore-versions` gives the old behaviour. |

A version that is not a number is an error only where it is used, because spreadsheets rewrite 16 digits as `1.79935E+15`. One rounded to 15 digits skips its row, which is safe.

For the busy record, dropping the conditions would let a delayed commit of an interrupted import replace later writes. Instead the batch's first read fixes each row's expected version.
Each retry then loses a row, so the batch ends without a retry limit, and the other rows are written.

Skipped rows go to a file in the input's format with their original versions, so importing that file by mistake overwrites nothing.
