# ruff: noqa: ANN001, ANN201
"""F1, M8: each sync of the witness's etcd member takes 1.2 s. Status reports readiness, and no failover follows.

It needs `strace`, which delays the syncs. With --control the delay is 1 ms.
"""

import subprocess
import sys
import threading
import time
from pathlib import Path

from namespace_cluster import Cluster, CounterLoad, format_status, observe_cluster, run_main, wait_until


def delay_etcd_syncs(controller_pid, delay_ms):
    while True:
        for task in Path(f"/proc/{controller_pid}/task").iterdir():
            try:
                child_pids = (task / "children").read_text().split()
            except OSError:
                continue
            for pid in child_pids:
                subprocess.run(
                    [
                        "strace",
                        "-qq",
                        "-f",
                        "-o",
                        "/dev/null",
                        "-e",
                        "trace=fsync,fdatasync",
                        "-e",
                        f"inject=fsync,fdatasync:delay_enter={delay_ms * 1000}",
                        "-p",
                        pid,
                    ]
                )
        time.sleep(0.05)


def get_ready_status(cluster):
    status = cluster.get_status()
    return status if status.get("health") == "HEALTH_OK" and status.get("isFailoverReady") else None


def main():
    subprocess.run(["strace", "-V"], check=True, stdout=subprocess.DEVNULL)
    cluster = Cluster()
    cluster.wait_until_healthy(20, "witness")
    load = CounterLoad(cluster)
    delay_ms = 1 if "--control" in sys.argv else 1200
    print(f"Delaying each sync of the witness by {delay_ms} ms")
    threading.Thread(target=delay_etcd_syncs, args=(cluster.processes["witness"].pid, delay_ms), daemon=True).start()
    observe_cluster(cluster, load, 20, 2)
    print("expected: isFailoverReady is false, or every key commits within 30 s of the loss of a site")
    # An election sometimes succeeds, so the site loss is repeated.
    for _ in range(5):
        status = wait_until(lambda: get_ready_status(cluster), 30)
        if not status:
            print("actual:   status did not report isFailoverReady for 30 s")
            return 0
        active_site = next(controller["site"] for controller in status["controllers"] if controller.get("isActive"))
        site = "south" if active_site == "witness" else active_site
        print(f"Killing {site} at: {format_status(status)}")
        cluster.kill_processes(cluster.sites[site])
        start_time = time.monotonic()
        if not wait_until(lambda: load.count_stopped_keys(start_time) == 0, 35):  # noqa: B023
            print(f"actual:   {load.count_stopped_keys(start_time)} of {len(load.keys)} keys have no commit after 35 s")
            print("         ", format_status(cluster.get_status()))
            return 1
        print(f"actual:   every key committed after {time.monotonic() - start_time:.1f} s")
        cluster.start_processes(cluster.sites[site])
        time.sleep(8)
    return 0


if __name__ == "__main__":
    run_main(main)
