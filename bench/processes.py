"""Child processes, ports and CPU accounting for the benchmark driver."""

import os
import socket
import subprocess
import time
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


class BenchError(Exception):
    """A failure that ends the run with a message."""


def pin_command(cores: list[int], command: Iterable[object]) -> list[str]:
    """Return `command` restricted to `cores`."""
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), *map(str, command)]


def run_command(command: Iterable[object]) -> str:
    """Return the standard output of `command`, or raise BenchError with its output."""
    arguments = [str(argument) for argument in command]
    result = subprocess.run(arguments, capture_output=True, text=True, check=False, cwd="/")
    if result.returncode != 0:
        raise BenchError(f"{' '.join(arguments)} failed:\n{result.stdout}{result.stderr}")
    return result.stdout


def start_process(stack: ExitStack, command: list[str], log_path: Path, stop_signal: int) -> int:
    """Start `command` and return its pid. Closing `stack` sends `stop_signal` and waits for its exit."""
    with log_path.open("ab") as log:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd="/")
    stack.callback(process.wait)
    stack.callback(process.send_signal, stop_signal)
    return process.pid


def wait_until(is_ready: Callable[[], object], description: str, timeout_s: float = 60) -> None:
    """Poll `is_ready` until it returns a true value. A BenchError from it counts as false."""
    deadline = time.monotonic() + timeout_s
    last_error = ""
    while time.monotonic() < deadline:
        try:
            if is_ready():
                return
        except BenchError as error:
            last_error = f": {error}"
        time.sleep(0.1)
    raise BenchError(f"timed out after {timeout_s} s waiting for {description}{last_error}")


def allocate_ports(count: int) -> list[int]:
    """Return `count` distinct loopback ports that are free now."""
    with ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        ports = [listener.getsockname()[1] for listener in listeners]
    return ports


def read_process_files(name: str) -> dict[int, str]:
    """Return /proc/PID/`name` of every process, by pid."""
    contents = {}
    for path in Path("/proc").glob(f"[0-9]*/{name}"):
        try:
            contents[int(path.parent.name)] = path.read_text(errors="replace")
        except OSError:
            continue  # The process has exited.
    return contents


def read_counter(path: Path, name: str) -> int:
    """Return the number after `name` in a file such as /proc/meminfo."""
    return int(path.read_text().partition(f"{name}:")[2].split()[0])


def read_process_counters(pids: list[int], file_name: str, name: str) -> list[int]:
    """Return the counter `name` in /proc/PID/`file_name` for each of `pids`."""
    return [read_counter(Path(f"/proc/{pid}/{file_name}"), name) for pid in pids]


def measure_cpu_seconds(root_pids: list[int]) -> float:
    """Return the user and system time of `root_pids` and all their descendants, exited ones included."""
    # After the command name: field 1 is the parent; fields 11 to 14 are utime, stime, cutime and cstime.
    fields = {pid: text.rpartition(")")[2].split() for pid, text in read_process_files("stat").items()}
    members = set(root_pids) & fields.keys()
    while children := {pid for pid in fields.keys() - members if int(fields[pid][1]) in members}:
        members |= children
    return sum(int(ticks) for pid in members for ticks in fields[pid][11:15]) / TICKS_PER_SECOND


def find_disk_interrupt_core() -> int | None:
    """Return the core that has taken the most interrupts of one virtio or NVMe queue."""
    rows = [line.split() for line in Path("/proc/interrupts").read_text().splitlines()]
    counts = [
        (int(count), int(name.removeprefix("CPU")))
        for row in rows[1:]
        if "-req." in row[-1] or row[-1].startswith("nvme")
        for name, count in zip(rows[0], row[1:], strict=False)
    ]
    return max(counts)[1] if counts else None


def measure_steal_seconds() -> float:
    """Return the CPU time that the hypervisor has withheld from this machine."""
    return int(Path("/proc/stat").read_text().split()[8]) / TICKS_PER_SECOND


def measure_written_bytes() -> float:
    """Return the bytes that this machine has written to its block devices."""
    # Field 6 counts sectors of 512 bytes. Only a device that is not built on others has a `device` link.
    return sum(512 * int((path.parent / "stat").read_text().split()[6]) for path in Path("/sys/block").glob("*/device"))
