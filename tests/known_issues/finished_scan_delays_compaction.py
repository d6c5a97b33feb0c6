"""S28: after a paged batch scan has ended, deleted records under 8 KiB keep their space for 60 s.

Run from the project's root. --control omits the scan.
"""

from finished_scan_delays_space_return import check_space_return
from lab_fixture import run_script

run_script(lambda: check_space_return(record_count=6000, random_bytes=5700, batch_size=1))
