# A last-copy alert is lost while the webhook is out of service

Model-written. Found by a model that tested monitoring. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/monitoring/webhook_outage_drops_critical_alert.py`. No fix has been merged.

**Promises:** M18 (a critical alert is kept until delivered), M17 (only states under 1 s can be missed).

**Steps:** with the webhook out of service, fail three of four disks for 4 s (`VOLUMES_ON_LAST_COPY`, `COUNTERS_NOT_SERVED`). Heal them, and restore the webhook.

**Got:**
1. The webhook does not respond: nothing at all is posted afterwards. 2 of 2.
2. `--refuse` (status 503), followed by a critical `COUNTERS_REFUSED`: only that is posted, never the last copy. 2 of 2.

**Expected:** a post with `VOLUMES_ON_LAST_COPY`. Control (webhook in service): posted.

**Causes:**
1. `alert_command.cc:83` posts in the polling loop, so each attempt stops sampling for 10 s of every 15.
2. `alert_policy.cc:53-61` replaces an undelivered critical alert with any later one, without merging the codes.
