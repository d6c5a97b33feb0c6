# ruff: noqa: ANN001, ANN201, ANN202
"""A15: abandoned first pages block no scan.

On an idle cluster, one report client repeats the first request of a partitioned scan every 250 ms, and never uses the
tokens. Another client starts a paged batch scan and a paged report once a second. With --control the repeated request
has no partitionCount. With --five-minutes the measurement lasts 310 s instead of 20 s.
"""

import collections
import sys
import threading
import time

from lab_support import IS_CONTROL, Lab, run_script

DURATION_S = 310 if "--five-minutes" in sys.argv else 20


def check_reports():
    with Lab("--nodes-per-site", 2, "--disk-groups", 2) as lab:
        lab.put_records("load", [f"north/record/{index}" for index in range(1500)])
        stop_event = threading.Event()

        def repeat_first_page():
            request = {"prefix": "north/"} | ({} if IS_CONTROL else {"partitionCount": 2})
            while not stop_event.wait(0.25):
                lab.send_request("north-01", "Scan", request, "report")

        def run_scan(priority):
            reply = lab.send_request("south-01", "Scan", {"prefix": "north/"}, priority)
            while reply.code == "ok" and (token := reply.body["nextPageToken"]):
                reply = lab.send_request("south-01", "Scan", {"prefix": "north/", "pageToken": token}, priority)
            return reply

        threading.Thread(target=repeat_first_page, daemon=True).start()
        time.sleep(32)
        counts = collections.Counter()
        end_time = time.monotonic() + DURATION_S
        while time.monotonic() < end_time:
            for priority in ("batch", "report"):
                reply = run_scan(priority)
                counts[priority, reply.code] += 1
            time.sleep(1)
        stop_event.set()
        print("scans:", dict(counts), "\nlast reply:", str(reply)[:160], "\nstatus:", lab.describe_health("south-01"))
        return counts["batch", "ok"] + counts["report", "ok"] < 0.8 * counts.total()


run_script(check_reports)
