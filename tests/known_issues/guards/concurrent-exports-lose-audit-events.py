# ruff: noqa: ANN001, ANN201, ANN202
"""On a healthy cluster, every successful export must leave an audit event.

190 exports, one per office, start together. --control runs two at a time.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from guard_lab import IS_CONTROL, Lab, run_script

EXPORT_COUNT = 190


def check_for_bug():
    with Lab() as lab, ThreadPoolExecutor(2 if IS_CONTROL else EXPORT_COUNT) as pool:

        def export_office(index):
            return lab.run_cli("export", f"north/{{office{index}}}/", "--output", lab.root_directory / f"{index}.jsonl")

        time.sleep(5)
        results = list(pool.map(export_office, range(EXPORT_COUNT)))
        success_count = sum(result.returncode == 0 for result in results)
        event_count = sum(event["code"] == "TRANSFER_EXPORT" for event in lab.list_events())
        print("warnings:", dict(collections.Counter(result.stderr.strip() for result in results if result.stderr)))
        print(f"expected: {success_count} TRANSFER_EXPORT events\nactual: {event_count}; {lab.get_status()['health']}")
        return event_count < success_count


run_script(check_for_bug)
