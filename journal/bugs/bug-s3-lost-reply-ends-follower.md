Model-written.

# A lost S3 reply followed by a failed read ended `backup follow`

| | |
|---|---|
| Found by | A model that tested the operator's tools. |
| Symptom | The follower exited as if another process were writing. |
| Cause | After the repeated `PUT` was refused, a failed `GET` counted as different contents. |
| Fix | The error of the `GET` is returned, so the follower retries. |
| Test | `test_follower_continues_if_it_cannot_read_back_an_object`. |
| Cost | None. |
