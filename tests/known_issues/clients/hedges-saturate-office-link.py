# ruff: noqa: ANN001, ANN201, ANN202
"""The clients hedge an attempt that is transferring data, and the copies then starve each other on the office's link.

A 1 MB photo takes 1.8 s as JSON on a 6 Mb/s link, within the default timeout of 3 s. The cluster is healthy and idle.
With --control, the same requests go over the same link as single attempts, through the client's connection pool.
"""

import json
import os
import threading
import time
import uuid

from client_harness import IS_CONTROL, TcpProxy, run_check, start_lab
from twinstore import Client, ClientConfig, Put, TwinstoreError
from twinstore.connection_pool import ConnectionPool
from twinstore.records import encode_commit_request

LINK_BITS_PER_SECOND = 6e6
CALL_COUNT = 3
KEY = "north/{c1042}/photo"
PHOTO = os.urandom(1000000)
link_lock = threading.Lock()
# For each direction, when the link has sent all queued bytes.
idle_times = {False: 0.0, True: 0.0}


def limit_rate(is_reply, chunk):
    with link_lock:
        end_time = max(idle_times[is_reply], time.monotonic()) + 8 * len(chunk) / LINK_BITS_PER_SECOND
        idle_times[is_reply] = end_time
    time.sleep(max(0, end_time - time.monotonic()))
    return True


def check_photo():
    with start_lab() as lab:
        Client(ClientConfig.read_file(lab.config_path), timeout=10).commit([Put(KEY, PHOTO)])
        sites = {
            site: [TcpProxy(url, limit_rate).url for url in urls] for site, urls in lab.read_config()["sites"].items()
        }
        config = ClientConfig.read_file(lab.write_config("office.json", sites=sites, home_site="north"))
        client = Client(config)

        def send_single_attempt(method, request):
            headers = {"Authorization": f"Bearer {config.token}", "Content-Type": "application/json"}
            ConnectionPool(config.ca_file, "", lambda url: None).send_request(
                sites["north"][0],
                f"/twinstore.v1.RecordService/{method}",
                headers,
                json.dumps(request).encode(),
                time.monotonic() + 3,
            )

        calls = {"get": lambda: client.get([KEY]), "commit": lambda: client.commit([Put(KEY, PHOTO)])}
        if IS_CONTROL:
            calls = {
                "get": lambda: send_single_attempt("Get", {"keys": [KEY]}),
                "commit": lambda: send_single_attempt(
                    "Commit", encode_commit_request(uuid.uuid4().hex, {}, [Put(KEY, PHOTO)])
                ),
            }
        failure_count = 0
        for name, call in list(calls.items()) * CALL_COUNT:
            start_time = time.monotonic()
            try:
                call()
                print(f"{name}: done in {time.monotonic() - start_time:.1f} s")
            except TwinstoreError as error:
                print(f"{name}: {error}")
                failure_count += 1
                # Lets the abandoned attempts leave the link.
                time.sleep(4)
    print(f"expected: 0 failed calls\nactual: {failure_count} of {2 * CALL_COUNT}")
    return failure_count > 0


run_check(check_photo)
