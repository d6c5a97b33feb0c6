# ruff: noqa: ANN001, ANN201
"""Reports that download their pages slowly fill half of a node's memory budget, and a counter cannot read 4 MB.

With --control, the reports download each page at once.
"""

import http.client
import json
import os
import socket
import threading
import time

from lab_fixture import IS_CONTROL, Lab, make_put, run_script

REPORT_COUNT = 100
# For each report: 1.3 Mb/s, which is far above the node's limit for a stalled connection.
BYTES_PER_SECOND = 160_000


def request_page(lab):
    connection = http.client.HTTPSConnection(lab.urls["north-01"].removeprefix("https://"), context=lab.tls_context)
    connection.connect()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    headers = {
        "Authorization": f"Bearer {lab.token}",
        "Content-Type": "application/json",
        "Twinstore-Priority": "report",
    }
    body = json.dumps({"prefix": "north/license/", "limit": 10000, "singlePage": True})
    connection.request("POST", "/twinstore.v1.RecordService/Scan", body, headers)
    return connection.getresponse()


def download_pages(lab, end_time, statuses):
    while time.monotonic() < end_time:
        response = request_page(lab)
        statuses.append(response.status)
        while response.read(None if IS_CONTROL else BYTES_PER_SECOND // 10) and time.monotonic() < end_time:
            time.sleep(0.1)
        time.sleep(10 if IS_CONTROL else 0.5)


def check():
    with Lab("--nodes-per-site 2 --disk-groups 2 --volumes 4 --disk-mode modelled") as lab:
        lab.put_records("licenses", [f"north/license/{index:05}" for index in range(10000)], "v" * 380)
        lab.commit_mutations(make_put("north/document", os.urandom(4_500_000)))
        end_time, statuses = time.monotonic() + 45, []
        for _ in range(REPORT_COUNT):
            threading.Thread(target=download_pages, args=(lab, end_time, statuses), daemon=True).start()
            time.sleep(0.1)
        replies = []
        while time.monotonic() < end_time:
            replies.append(lab.send_request("north-01", "Get", {"keys": ["north/document"]}))
            time.sleep(1)
        refusals = [reply for reply in replies if reply.code != "ok"]
        print(f"{statuses.count(200)} report pages were served; {len(refusals)} of {len(replies)} counter reads failed")
        print(*refusals[:1], lab.describe_health(), sep="\n")
        return len(refusals) > len(replies) / 10


run_script(check)
