"""A split fails first pages, and aborts counters' scans with small pages whose records keep changing.

The control runs the same requests without a split.
"""

import collections
import itertools
import threading

from lab_fixture import IS_CONTROL, Lab, make_commit, make_put, run_script, wait_until

OPTIONS = "--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 2 --disk-mode modelled --link-rtt-ms 4"
PREFIXES = ["north/record-", "north/{office}/"]
RECORD_COUNT = 40
VOLUME_COUNT = 16
TIMEOUT_MS = 20_000


def check() -> bool:
    with Lab(OPTIONS, spreads_requests=True) as lab:
        keys = [f"{prefix}{index:02}" for prefix in PREFIXES for index in range(RECORD_COUNT)]
        lab.commit_mutations(*(make_put(key, 0) for key in keys))
        stop = threading.Event()
        results: collections.Counter[str] = collections.Counter()

        def write_records() -> None:
            for value in itertools.count(1):
                if stop.wait(0.02):
                    return
                lab.send_request(None, "Commit", make_commit(*(make_put(key, value) for key in keys)))

        def scan_records(prefix: str) -> str:
            request = {"prefix": prefix, "limit": 2}
            values = []
            while request.get("pageToken") != "":
                reply = lab.send_request(None, "Scan", request, timeout_ms=TIMEOUT_MS)
                # A busy reply is the documented answer to overload.
                if reply.code == "resource_exhausted" and not stop.wait(0.05):
                    continue
                if reply.code != "ok":
                    return "busy" if reply.code == "resource_exhausted" else str(reply.body)
                values += [record["value"]["integer"] for record in reply.body["records"]]
                request["pageToken"] = reply.body["nextPageToken"]
                stop.wait(0.02)
            return "ok" if values == values[:1] * RECORD_COUNT else f"not one snapshot: {values}"

        def run_reader(prefix: str) -> None:
            while not stop.is_set():
                results[scan_records(prefix)] += 1

        threads = [threading.Thread(target=run_reader, args=(prefix,)) for prefix in PREFIXES * 2]
        threads.append(threading.Thread(target=write_records))
        for thread in threads:
            thread.start()
        try:
            wait_until(lambda: results["ok"] >= len(threads), "scans succeed")
            if not IS_CONTROL:
                lab.require_command("keyspace", "split", "north", "--volumes", VOLUME_COUNT)
                wait_until(lambda: len(lab.list_volumes("north")) == VOLUME_COUNT, "all volumes are split", 180)
        finally:
            stop.set()
            for thread in threads:
                thread.join()
        print(dict(results))
        return not set(results) <= {"ok", "busy"}


run_script(check)
