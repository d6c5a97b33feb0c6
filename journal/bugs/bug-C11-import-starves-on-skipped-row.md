# `import` stalled on a busy record whose row it only skipped

Model-written. Found by a model that tested the clients.

**How it showed.** With 2,000 adds a second to one imported key, 885 other rows were missing after 20 s.

**Cause.** Every row's version was a condition of its batch.

**Fix.** Only written rows have conditions, and a batch that writes nothing sends no commit.

**Tests.** `ImportSkipsTheRowOfABusyRecord`.

**Cost.** None. With `--overwrite`, a row that is written still needs its record to stay unchanged between the read and the commit.

**Failed attempt.** Retrying an overwriting batch without conditions ended that starvation, but let a delayed commit erase later writes ([C64](bug-C64-import-overwrite-applies-twice.md)), so it was reverted. Omitting only the busy record's condition has the same flaw if the batch has no other row.

**Still open.** `import --overwrite` starves on a busy record. `OverwritingImportStarvesOnABusyRecord` is its expected-failure test.
A condition cannot tell a write before the import from one after its rerun. A safe fix needs a commit that the server refuses after a deadline, which the API lacks.
