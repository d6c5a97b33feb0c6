# ruff: noqa: ANN001, ANN201, ANN202
"""M17: a health code that turns critical must be posted, also if it was posted as degraded before.

All disks slow down, so none is evicted (F5). Under a light load COUNTERS_REFUSED is degraded, and under the peak
load it is critical. --control leaves the light load out.
"""

import collections
import threading
import time

from monitoring_lab import Lab, Put, TwinstoreError, get_codes, log_message, require_until, run_main

LIGHT_WRITER_COUNT = 4
PEAK_WRITER_COUNT = 120


def check_escalation_is_posted(is_control):
    with Lab("--volumes 2 --disks-per-node 1 --disk-mode modelled") as lab:
        webhook = lab.start_alert()
        client = lab.create_client(timeout=1)
        stop_event = threading.Event()
        counts = collections.Counter()

        def send_commits(index):
            while not stop_event.wait(0.04):
                try:
                    client.commit([Put(f"north/{index}", "x")])
                    counts["succeeded"] += 1
                except TwinstoreError:
                    counts["failed"] += 1

        def start_writers(indexes):
            for index in indexes:
                threading.Thread(target=send_commits, args=(index,), daemon=True).start()

        try:
            if not is_control:
                start_writers(range(LIGHT_WRITER_COUNT))
            groups = [f"group:{site}-g{index}" for index in range(1, 5) for site in ("north", "south")]
            lab.inject_fault("slow", *(f"{group} --latency-ms 700" for group in groups))
            if not is_control:
                require_until(lambda: get_codes(webhook.posts[-1]) == ["COUNTERS_REFUSED"], 40, "the degraded post")
            post_count = len(webhook.posts)
            start_writers(range(LIGHT_WRITER_COUNT, PEAK_WRITER_COUNT))
            require_until(lambda: lab.get_status().get("health") == "HEALTH_CRITICAL", 20, "HEALTH_CRITICAL")
            counts.clear()
            for _ in range(5):
                time.sleep(5)
                status = lab.get_status()
                log_message(f"{status['health']} {[finding['message'] for finding in status.get('findings', [])]}")
        finally:
            stop_event.set()
        print("expected: a post with health 'critical'")
        print(
            f"actual:   posts {[(post['health'], get_codes(post)) for post in webhook.posts]}; requests {dict(counts)}"
        )
        return any(post["health"] == "critical" for post in webhook.posts[post_count - 1 :])


run_main(check_escalation_is_posted)
