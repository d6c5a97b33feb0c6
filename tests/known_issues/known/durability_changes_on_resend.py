# ruff: noqa: ANN001, ANN201
"""G2, G11: resends and lookups of transactions acknowledged with TWO_SITES say TWO_DISK_GROUPS after a site loss.

--control stops the writers 2 s before the site loss.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from known_lab import IS_CONTROL, Lab, make_commit, make_put, run_script, wait_until

WRITER_COUNT = 4
TWO_SITES = "DURABILITY_TWO_SITES"


def write_records(lab, key, stop_event):
    """Returns the last 50 requests that were acknowledged in two sites."""
    requests = []
    while not stop_event.is_set():
        request = make_commit(make_put(key, 1))
        if lab.send_request("north-01", "Commit", request).body.get("durability") == TWO_SITES:
            requests.append(request)
    return requests[-50:]


def count_changed_replies(lab, requests):
    resend_count = lookup_count = 0
    for request in requests:
        query = {"transactionId": request["transactionId"], "key": request["mutations"][0]["key"]}
        lookup_count += lab.require_reply("south-01", "GetTransaction", query)["durability"] != TWO_SITES
        resend_count += lab.require_reply("south-01", "Commit", request)["durability"] != TWO_SITES
    return resend_count, lookup_count


def check_durability():
    with Lab() as lab, ThreadPoolExecutor(WRITER_COUNT) as executor:
        stop_event = threading.Event()
        writers = [executor.submit(write_records, lab, f"north/{index}", stop_event) for index in range(WRITER_COUNT)]
        try:
            time.sleep(2)
            if IS_CONTROL:
                stop_event.set()
                time.sleep(2)
            lab.inject_fault("kill", "site:north")
        finally:
            stop_event.set()
        requests = [request for writer in writers for request in writer.result()]
        outage_counts = count_changed_replies(lab, requests)
        lab.inject_fault("start", "site:north")
        wait_until(lambda: lab.get_status("south-01")["health"] == "HEALTH_OK", "HEALTH_OK")
        final_counts = count_changed_replies(lab, requests)
        print(f"(resends, lookups) of {len(requests)} TWO_SITES transactions with another durability: expected (0, 0)")
        print(f"actual: {outage_counts} during the outage, {final_counts} at HEALTH_OK")
        return any(outage_counts + final_counts)


run_script(check_durability)
