Model-written.

# A critical alert was lost during a webhook outage

| | |
|---|---|
| Found by | A model that tested monitoring. |
| Symptom | `VOLUMES_ON_LAST_COPY` was never posted (`webhook_outage_drops_critical_alert`). |
| Cause | A later critical alert replaced it, and a hung post stopped the sampling. |
| Fix | Undelivered critical findings accumulate by code. Posts run on their own thread. |
| Tests | `UndeliveredCriticalAlertOutlastsAnother` and `CriticalStateDuringAPostIsPostedNext`. Without the fix both lack the code. |
| Rerun | The script passes, also with `--refuse`. |
| Cost | A post may list a finding that has ended. |
