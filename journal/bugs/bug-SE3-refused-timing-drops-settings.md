Model-written.

# A refused timing dropped all settings of a restore (SE3)

| | |
|---|---|
| Found by | A model-written tester. |
| Symptom | `--with-configuration` exited with 0 without the required read log, or restored nothing in every run. |
| Cause | One atomic `SetSettings` had all values. Its `failed_precondition` was ignored, and its `invalid_argument` was not. |
| Fix | The timing is a second change. Either refusal of it is tolerated, and each omitted value is named. Any refusal of the first change fails the restore before it begins. |
| Cost | One more map revision. |
| Test | `RestoredConfigurationTest`. |
