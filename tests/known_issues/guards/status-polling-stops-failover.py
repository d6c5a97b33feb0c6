# ruff: noqa: ANN001, ANN201, ANN202
"""Polling GetStatus must not delay a failover beyond 30 s.

The lab has 4,032 volumes, like the full-size cluster. 760 clients (four per office) send the dashboard's GetStatus,
each at most once a second, and site south is killed. --control sends the dashboard's ListEvents instead.
"""

import threading
import time

from guard_lab import IS_CONTROL, Lab, run_script, wait_until

CLIENT_COUNT = 760


def poll_status(connection, start_delay, stop_event):
    method, request = ("ListEvents", {"limit": 1}) if IS_CONTROL else ("GetStatus", {"omitVolumes": True})
    delay = start_delay
    while not stop_event.wait(delay):
        delay = max(0, 1 - connection.call(f"AdminService/{method}", request, {"Connect-Timeout-Ms": "2000"}).seconds)


def check_for_bug():
    with Lab("--nodes-per-site", 4, "--volumes", 1344) as lab:
        token = lab.create_token("office17", prefixes=["north/office17/"] * (not IS_CONTROL), highestPriority="report")
        stop_event, revision = threading.Event(), lab.get_status()["mapRevision"]
        for index in range(CLIENT_COUNT):
            arguments = (lab.connect(f"north-0{index % 4 + 1}", token), index / CLIENT_COUNT, stop_event)
            threading.Thread(target=poll_status, args=arguments, daemon=True).start()
        time.sleep(8)
        lab.run_lab_command("fault", "kill", "site:south")
        kill_time, connection = time.monotonic(), lab.connect()
        request = {
            "transactionId": "t1",
            "mutations": [{"key": f"south/{index}", "put": {"text": "x"}} for index in range(6)],
        }

        def try_commit():
            return connection.call("RecordService/Commit", request).status == 200

        has_resumed = wait_until(try_commit, 50)
        elapsed = time.monotonic() - kill_time
        stop_event.set()
        print("expected: a commit to keyspace south within 30 s of the site's loss")
        print(f"actual: {'committed' if has_resumed else 'no commit'} after {elapsed:.1f} s")
        if not has_resumed and wait_until(try_commit, 25):
            print(f"it committed {time.monotonic() - kill_time - elapsed:.1f} s after the polling stopped")
        elif not has_resumed:
            print("no commit 25 s after the polling stopped:", lab.get_status()["counters"]["message"])
        if elapsed > 30:
            for event in lab.list_events(revision):
                print(f"  {event['code']}: {event['message'][:120]}")
        return elapsed > 30


run_script(check_for_bug)
