Model-written.

# A token with a lost keyspace never expired

| | |
|---|---|
| Found by | A model that tested the operator's tools. |
| Symptom | After `controller recover` lost a keyspace, `ReadChanges` answered `unavailable` without end. |
| Cause | The node assumed that its own map was outdated. |
| Fix | It confirms its map, and then answers `aborted`. Page tokens had the same mistake. |
| Test | `FeedTokenWithAnUnknownVolumeExpiresOnceTheMapIsConfirmed` and `test_backup_continues_without_a_discarded_keyspace`. |
| Cost | One map confirmation for such a request. |
