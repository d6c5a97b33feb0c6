# `import --overwrite` starved on a busy record

Model-written. A remainder of the fix for skipped rows, noted by the model that made it.

**How it showed.** A batch failed with `aborted` if one of its records changed between every read and commit.

**Cause.** Each written row's version was a condition in every round, although the row replaces any value.

**Fix.** After its first conflict, an overwriting batch is read again and committed without conditions. A restore keeps them, since its applications are stopped.

**Test.** `ImportOverwritesABusyRecordUnlessItRequiresConditions`.

**Cost.** If the import is interrupted, such a commit that is still in transit can replace a later write, as any unconditional put can.
