# ruff: noqa: ANN001, ANN201, ANN202
"""B8, B11: after a flapping link, retained records fill a commit log, and its idle node refuses counters' commits.

Offices upload 1 MB photos through north-01 when the link is cut. It returns for a moment, and is cut again during the
next uploads. The uploads then end, and one counter at a time tries to save a photo for 32 s.
With --control the volumes catch up between the cuts.
"""

import base64
import os
import threading
import time
import uuid
from collections import Counter

from lab_support import IS_CONTROL, Lab, run_script

NODE = "north-01"
UPLOADER_COUNT = 56
MAX_CUT_COUNT = 3 if IS_CONTROL else 6
PHOTO = base64.b64encode(os.urandom(750_000)).decode()


def make_request(text):
    name = uuid.uuid4().hex
    return f'{{"transactionId":"{name}","mutations":[{{"key":"north/{name}","put":{{"text":"{text}"}}}}]}}'.encode()


def wait_until(predicate, description):
    deadline = time.monotonic() + 60
    while not predicate():
        if time.monotonic() > deadline:
            raise RuntimeError(f"after 60 s it is not true that {description}")
        time.sleep(0.05)


def cut_link_during_uploads(lab):
    results = []
    barrier = threading.Barrier(UPLOADER_COUNT + 1)

    def upload_photo():
        lab.send_request(NODE, "GetRoutes", {})
        body = make_request(PHOTO)
        barrier.wait()
        reply = lab.send_request(NODE, "Commit", body)
        results.append(reply.body.get("durability", reply.code))

    threads = [threading.Thread(target=upload_photo) for _ in range(UPLOADER_COUNT)]
    for thread in threads:
        thread.start()
    barrier.wait()
    time.sleep(0.1)
    lab.inject_fault("cut", "link")
    for thread in threads:
        thread.join()
    print(f"uploads at the cut: {dict(Counter(results))}")


def check_counters():
    options = ("--nodes-per-site", 2, "--disk-groups", 2, "--link-mbit", 200, "--disk-mode", "modelled")
    with Lab(*options) as lab:

        def has_two_site_commits():
            reply = lab.send_request(NODE, "Commit", make_request("probe"))
            return reply.body.get("durability") == "DURABILITY_TWO_SITES"

        def has_room_for_photo():
            return "is full" not in str(lab.send_request(NODE, "Commit", make_request(PHOTO)))

        for index in range(MAX_CUT_COUNT):
            if index > 0:
                lab.inject_fault("heal", "link")
                wait_until(has_two_site_commits, "a commit is in two sites")
                if IS_CONTROL:
                    wait_until(lambda: lab.get_status(NODE)["health"] == "HEALTH_OK", "the cluster is healthy")
            cut_link_during_uploads(lab)
            # These writes make the resynchronization outlast the link's return.
            for _ in range(100 if index == 0 else 0):
                lab.require_reply("north-02", "Commit", make_request(PHOTO))
            time.sleep(1)
            if not has_room_for_photo():
                break
        deadline = time.monotonic() + 32
        while (reply := lab.send_request(NODE, "Commit", make_request(PHOTO))).code != "ok":
            if time.monotonic() > deadline:
                break
            time.sleep(0.1)
        print(f"expected: a counter's photo commits within 30 s; actual: {reply}")
        print(f"a 5-byte batch commit: {lab.send_request(NODE, 'Commit', make_request('batch'), 'batch')}")
        print(f"status: {lab.describe_health(NODE)}")
        return reply.code != "ok"


run_script(check_counters)
