# ruff: noqa: ANN001, ANN201, ANN202
"""M18, M17: a critical alert is kept until it is delivered, and only states under 1 s can be missed.

Three disks of one volume fail for 4 s, which leaves it on its last copy, while the webhook is out of service.
By default the webhook does not respond. With --refuse it answers 503, and another critical code follows.
--control keeps the webhook in service.
"""

import sys
import threading
import time

from monitoring_lab import Lab, Put, TwinstoreError, get_codes, log_message, require_until, run_main, wait_until

CODE = "VOLUMES_ON_LAST_COPY"


def cause_failing_counters(lab):
    """Slows every disk down under load, until COUNTERS_REFUSED has been critical for 2 s."""
    client = lab.create_client(timeout=0.3)
    stop_event = threading.Event()

    def send_commits(index):
        while not stop_event.wait(0.04):
            try:  # noqa: SIM105
                client.commit([Put(f"north/{index}", "x")])
            except TwinstoreError:
                pass

    groups = [f"group:{site}-g{index}" for index in (1, 2) for site in ("north", "south")]
    lab.inject_fault("slow", *(f"{group} --latency-ms 400" for group in groups))
    for index in range(60):
        threading.Thread(target=send_commits, args=(index,), daemon=True).start()
    require_until(lambda: lab.get_status()["health"] == "HEALTH_CRITICAL", 20, "HEALTH_CRITICAL")
    time.sleep(2)
    stop_event.set()
    lab.inject_fault("heal", "all")


def check_critical_alert_is_delivered(is_control):
    mode = "refuse" if "--refuse" in sys.argv else "hang"
    # With two disks per site nothing can be rebuilt, so the state lasts as long as the fault.
    with Lab("--volumes 2 --nodes-per-site 2 --disk-groups 2 --disks-per-node 1 --disk-mode modelled") as lab:
        webhook = lab.start_alert()
        if not is_control:
            webhook.mode = mode
        # The post about the first disk is the one that fails and is repeated.
        lab.inject_fault("fail", "disk:north-01-d01")
        time.sleep(13)
        lab.inject_fault("fail", "disk:north-02-d01")
        time.sleep(0.5)
        lab.inject_fault("fail", "disk:south-01-d01")
        require_until(lambda: CODE in get_codes(lab.get_status()), 5, CODE)
        time.sleep(4)
        log_message(f"status after 4 s: {get_codes(lab.get_status())}")
        lab.inject_fault("heal", "all")
        lab.wait_until_healthy()
        log_message("HEALTH_OK")
        if mode == "refuse":
            cause_failing_counters(lab)
        webhook.mode = "accept"
        is_posted = wait_until(lambda: any(CODE in get_codes(post) for post in webhook.posts), 25)
        print(f"expected: a post with {CODE}")
        print(f"actual:   posts {[(post['health'], get_codes(post)) for post in webhook.posts]}")
        return bool(is_posted)


run_main(check_critical_alert_is_delivered)
