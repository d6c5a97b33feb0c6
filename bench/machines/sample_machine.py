#!/usr/bin/env python3
"""Record once a second what this machine and its storage node do, until killed."""

import argparse
import os
import socket
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from records import append_record, sleep_until

INTERVAL_S = 1
PROBE_INTERVAL_S = 0.1
PROBE_TIMEOUT_S = 0.5
TICK_S = 1 / os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]

# By source and figure. The source, such as a thread id, keeps apart the counters that restart from 0.
Counters = dict[tuple[str, str], float]


def read_stat(directory: Path) -> tuple[str, float, float]:
    """Return the name, user seconds and system seconds of the process or thread in `directory`."""
    head, _, tail = (directory / "stat").read_text().rpartition(")")
    fields = tail.split()
    return head.partition("(")[2], int(fields[11]) * TICK_S, int(fields[12]) * TICK_S


def classify_thread(name: str, is_main: bool) -> str:
    if is_main or name.startswith("loop"):
        return "loop"
    if name.startswith(("disk", "rocksdb", "iou-")):
        return "disk"
    return "bulk" if name == "bulk" else "worker"


def read_process_counters(node_pid: str) -> Counters:
    counters: Counters = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):  # The process has exited.
            if process.name != node_pid:
                name, user_s, system_s = read_stat(process)
                counters[process.name, f"process.{name.partition('/')[0]}"] = user_s + system_s
                continue
            for thread in process.glob("task/*"):
                name, user_s, system_s = read_stat(thread)
                group = classify_thread(name, thread.name == node_pid)
                counters[thread.name, f"{group}.user"] = user_s
                counters[thread.name, f"{group}.system"] = system_s
                counters[thread.name, f"{group}.queued"] = int((thread / "schedstat").read_text().split()[1]) / 1e9
                if group == "loop":
                    counters[thread.name, "loop.elapsed"] = time.monotonic()
    return counters


def read_machine_counters(state_directory: Path) -> Counters:
    ticks = Path("/proc/stat").read_text().split()[1:]
    figures = {f"cpu.{state}": int(count) * TICK_S for state, count in zip(CPU_STATES, ticks, strict=False)}
    device = state_directory.stat().st_dev
    with suppress(FileNotFoundError):  # A file system in memory has no device.
        fields = list(map(int, Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()))
        figures["device.read_bytes"] = fields[2] * SECTOR_BYTES
        figures["device.written_bytes"] = fields[6] * SECTOR_BYTES
        figures["device.busy"] = fields[9] / 1000
    counters = {("machine", name): value for name, value in figures.items()}
    for interface in Path("/sys/class/net").glob("*/statistics"):
        for name in ("tx_bytes", "tx_packets"):
            counters["machine", f"network.{name}.{interface.parent.name}"] = int((interface / name).read_text())
    return counters


def read_counters(state_directory: Path, name: str) -> Counters:
    node_pid = ""
    with suppress(FileNotFoundError):
        node_pid = (state_directory / name / "pid").read_text().strip()
    return read_machine_counters(state_directory) | read_process_counters(node_pid)


def measure_slowness_us() -> float:
    """Return the CPU time of a fixed computation, which compares the machines' processors."""
    start = time.thread_time()
    sum(index * index for index in range(10000))
    return round((time.thread_time() - start) * 1e6)


def echo_probes(listener: socket.socket) -> None:
    while True:
        listener.sendto(*listener.recvfrom(16))


def send_probes(host: str, port: int, round_trips_ms: list[float]) -> None:
    while True:
        time.sleep(PROBE_INTERVAL_S)
        # A new socket does not receive the late reply to an earlier probe.
        with socket.socket(type=socket.SOCK_DGRAM) as probe, suppress(OSError):
            probe.settimeout(PROBE_TIMEOUT_S)
            probe.connect((host, port))
            start = time.monotonic()
            probe.send(b"probe")
            probe.recv(16)
            round_trips_ms.append(round((time.monotonic() - start) * 1000, 2))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("state_directory", type=Path, help="as for the script `process`")
    parser.add_argument("name", help="this machine's node, or any other name if it has none")
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--listen-host", default="0.0.0.0", help="where the round trip probes are answered")
    parser.add_argument("--port", type=int, default=7600, help="the UDP port of the probes on every machine")
    parser.add_argument("--site-peer", metavar="HOST", help="a sampled machine of this site")
    parser.add_argument("--link-peer", metavar="HOST", help="a sampled machine of the other site")
    arguments = parser.parse_args()

    listener = socket.socket(type=socket.SOCK_DGRAM)
    listener.bind((arguments.listen_host, arguments.port))
    threading.Thread(target=echo_probes, args=[listener], daemon=True).start()
    round_trips: dict[str, list[float]] = {"site": [], "link": []}
    for path, host in (("site", arguments.site_peer), ("link", arguments.link_peer)):
        if host:
            threading.Thread(target=send_probes, args=[host, arguments.port, round_trips[path]], daemon=True).start()

    arguments.state_directory.mkdir(parents=True, exist_ok=True)
    start, previous = time.time(), read_counters(arguments.state_directory, arguments.name)
    while True:
        sleep_until((start // INTERVAL_S + 1) * INTERVAL_S)
        end, current = time.time(), read_counters(arguments.state_directory, arguments.name)
        changes: Counter[str] = Counter()
        for key in current.keys() & previous.keys():
            changes.update({key[1]: current[key] - previous[key]})
        append_record(
            arguments.output,
            "machine",
            name=arguments.name,
            start=start,
            end=end,
            changes={figure: round(change, 4) for figure, change in changes.items() if change > 0},
            slowness_us=measure_slowness_us(),
            round_trips_ms={path: [values.pop() for _ in range(len(values))] for path, values in round_trips.items()},
        )
        start, previous = end, current


if __name__ == "__main__":
    main()
