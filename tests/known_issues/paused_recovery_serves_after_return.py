"""As in abandoned_recovery_serves_after_return.py, but South's nodes are only paused, and need no controller."""

from abandoned_recovery_serves_after_return import check_commits
from lab_fixture import run_script

run_script(lambda: check_commits(south_fault="pause"))
