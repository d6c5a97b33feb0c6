# With two continuous backups, a stopped one is never reported

Model-written. Found by a model that tested monitoring. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/monitoring/second_backup_hides_stopped_backup.py`. No fix has been merged.

**Promise:** R20. Plain use: `--name` defaults to `default`, and neither the manual's example nor the systemd unit sets it.

**Steps:** `backup follow A north/` and `backup follow B south/`. Kill the first.

**Got:** after 336 s status is `HEALTH_OK`, "default is restorable to 2 s ago". No webhook post, and no Prometheus alert. `backup list A` ends at the kill.
**Expected:** `BACKUP_BEHIND`, or a refusal of the second follower.

**Repeats:** 3 of 3 (once for 336 s; the script waits 25 s and judges the age, or 320 s with `--full`). Control (distinct names): the age grows.

**Cause:** `backup_changes.cc:20-28` identifies a backup by name only, and keeps the highest `restorable_version`. The report has no repository id (`backup_follower.cc:220`); the default is at `continuous_backup_commands.cc:17`.

**Same mistake (by reading):** a directory and an S3 backup of all keys.
