"""Open scans lose their snapshots in a rolling restart that follows docs/maintenance.md, "Restart a node" (A16).

Each node is suspended, restarted and resumed, and the next follows once `twinstore status` exits with 0.
--control waits 15 s more after each node. BINARY_DIRECTORY selects other programs, DELAY_S another wait, and
SCAN_COUNT the number of open scans.
"""

import os
import signal
import time
from pathlib import Path

import lab_fixture
from lab_fixture import IS_CONTROL, Lab, make_put, run_script, wait_until

lab_fixture.BINARY_DIRECTORY = Path(os.environ.get("BINARY_DIRECTORY", lab_fixture.BINARY_DIRECTORY))
DELAY_S = float(os.environ.get("DELAY_S", 15 if IS_CONTROL else 0))
SCAN_COUNT = int(os.environ.get("SCAN_COUNT", 12))
KEYS = [f"north/k{index:03}" for index in range(200)]


def restart_node(lab: Lab, name: str) -> None:
    lab.require_command("node", "suspend", name)
    wait_until(
        lambda: not any(disk.get("replicaCount") for disk in lab.get_status()["disks"] if disk["node"] == name),
        f"{name} has 0 copies",
    )
    process_id = lab.get_process_id(name)
    os.kill(process_id, signal.SIGTERM)
    command_line = Path(f"/proc/{process_id}/cmdline")
    wait_until(lambda: not os.popen(f"cat {command_line} 2>/dev/null").read(), f"{name} has exited")
    lab.inject_fault("start", f"node:{name}")
    time.sleep(1)
    wait_until(lambda: lab.run_cli_command("node", "resume", name).returncode == 0, f"{name} is resumed")
    wait_until(lambda: lab.run_cli_command("status").returncode == 0, "status exits with 0")


def request_page(lab: Lab, request: dict) -> lab_fixture.Reply:
    """Resends after a connection that a restart has closed."""
    while (reply := lab.send_request(None, "Scan", request, "batch")).code not in ("ok", "aborted"):
        time.sleep(0.05)
    return reply


def check_scans() -> bool:
    with Lab("--nodes-per-site 2 --disk-groups 2 --volumes 6", spreads_requests=True) as lab:
        lab.commit_mutations(*(make_put(key, 0) for key in KEYS))
        requests = []
        for index in range(SCAN_COUNT):
            request = {"prefix": "north/", "limit": 5}
            for _ in range(2):
                request["pageToken"] = lab.require_reply(None, "Scan", request, "batch")["nextPageToken"]
            requests.append(request)
            # A scan whose earlier pages have changed cannot continue on a new snapshot.
            lab.commit_mutations(*(make_put(key, index + 1) for key in KEYS))
        start_time = time.monotonic()
        for name in lab.nodes:
            restart_node(lab, name)
            print(f"{time.monotonic() - start_time:.1f} s: restarted {name}", flush=True)
            time.sleep(DELAY_S)
            if DELAY_S > 5:
                for request in requests:
                    request_page(lab, request | {"renewSnapshot": True})
        assert DELAY_S > 5 or time.monotonic() - start_time < 55, "the leases may have expired"
        replies = [request_page(lab, request) for request in requests]
        lost_replies = [reply for reply in replies if reply.code == "aborted"]
        print(f"{len(lost_replies)} of {SCAN_COUNT} scans lost their snapshot", *lost_replies[:1])
        return bool(lost_replies)


run_script(check_scans)
