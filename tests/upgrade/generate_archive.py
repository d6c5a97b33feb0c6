"""Usage: PATH=RELEASED_BUILD/bin:$PATH python3 generate_archive.py format-2.tar.xz

Runs a cluster of a build that writes disk format 2, cuts its power under load, and archives its configuration, disks,
etcd data and a backup, with every request and reply. Its keys and token belong to this loopback cluster alone.
"""

import base64
import itertools
import json
import os
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from archived_cluster import CONTROLLERS, KEYSPACES, NODES, ArchivedCluster, CallError, Json

CLIENT_COUNT = 32
MAX_TRANSACTION_COUNT = 1000
FRAME_HEADER = struct.Struct(">4sI24x")
RECORD_HEADER = struct.Struct(">BIQQI")
COMMAND_HEADER = struct.Struct(">BI")
FIRST_FRAME_OFFSET = 8192
ENTRY_RECORD = PREPARE_COMMAND = 1
DECISION_COMMAND = 2


def make_blob(seed: int, size_bytes: int) -> Json:
    pattern = f"blob {seed} ".encode()
    return {"data": base64.b64encode((pattern * size_bytes)[:size_bytes]).decode()}


def make_request(index: int) -> Json:
    """The first mutation puts a key that no other transaction writes."""
    name = f"t{index:04}"
    keyspace = KEYSPACES[index % len(KEYSPACES)]
    text = {"text": name}
    mutations: list[Json] = [{"key": f"{keyspace}/{{{name}}}/receipt", "put": text}]
    request: Json = {"transactionId": name, "mutations": mutations}
    match index % 8:
        case 0:
            mutations.append({"key": f"{keyspace}/{{{name}}}/fee", "add": {"delta": "7"}})
        case 1:
            mutations += [
                {"key": f"{space}/wide/{name}/{part}", "put": text} for space in KEYSPACES for part in range(14)
            ]
        case 2:
            mutations += [{"key": "north/latest", "put": text}, {"key": "state/total", "add": {"delta": "1"}}]
        case 3:
            mutations.append({"key": f"south/photo/{name}", "put": make_blob(index, 20_000)})
        case 4:
            request["conditions"] = [{"key": f"state/plate/{name}", "version": "0"}]
            mutations += [{"key": f"south/hold/{name}", "delete": {}}, {"key": f"state/plate/{name}", "put": text}]
        case _:
            mutations += [{"key": f"{space}/total", "add": {"delta": str(index)}} for space in KEYSPACES]
    return request


def list_initial_requests() -> list[Json]:
    holds = [
        {"key": f"south/hold/t{index:04}", "put": {"text": "hold"}} for index in range(4, MAX_TRANSACTION_COUNT, 8)
    ]
    serial = [
        {"key": "north/serial", "put": {"text": ""}},
        {"key": "state/serial", "add": {"delta": "41", "returnValue": True}},
    ]
    requests: list[Json] = [
        {"transactionId": "holds", "mutations": [{"key": "state/holds", "put": {"text": "Zoë"}}, *holds]},
        {"transactionId": "serial", "mutations": serial},
        {
            "transactionId": "failed",
            "conditions": [{"key": "state/holds", "version": "0"}],
            "mutations": [{"key": "north/failed", "put": {"text": "never"}}],
        },
    ]
    requests += map(make_request, range(48))
    # These fill the write buffers, so that the disks have table and blob files.
    for index, keyspace in enumerate(KEYSPACES * 4):
        mutation = {"key": f"{keyspace}/scan/{index}", "put": make_blob(index, 1 << 20)}
        requests.append({"transactionId": f"scan-{index}", "mutations": [mutation]})
    return requests


def cut_power_under_load(cluster: ArchivedCluster, first_index: int) -> list[Json]:
    transactions: list[Json] = []
    indexes = itertools.count(first_index)
    is_stopped = threading.Event()

    def run_client(client: int) -> None:
        while not is_stopped.is_set() and (index := next(indexes)) < MAX_TRANSACTION_COUNT:
            transaction = {"request": make_request(index)}
            transactions.append(transaction)
            try:
                transaction["response"] = cluster.call_api("RecordService/Commit", transaction["request"], client)
            except CallError:
                return

    # With slow syncs, the decisions of acknowledged transactions are still unsynced.
    for node_index, name in enumerate(NODES):
        disks = {str(2 * node_index + number): {"latency_ms": 60} for number in (1, 2)}
        (cluster.directory / name / "faults.json").write_text(json.dumps({"version": 1, "disks": disks}))
        cluster.processes[name].send_signal(signal.SIGUSR1)
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        futures = [executor.submit(run_client, client) for client in range(CLIENT_COUNT)]
        while len(transactions) < 5 * CLIENT_COUNT and not all(future.done() for future in futures):
            time.sleep(0.01)
        cluster.kill_processes(*CONTROLLERS)
        # The first node fails earlier, so some transactions are prepared only in the others' volumes.
        cluster.processes[NODES[0]].send_signal(signal.SIGUSR2)
        time.sleep(0.2)
        is_stopped.set()
        for name in NODES[1:]:
            cluster.processes[name].send_signal(signal.SIGUSR2)
        for future in futures:
            future.result()
    for name in NODES:
        cluster.processes[name].wait()
        (cluster.directory / name / "faults.json").unlink()
    return transactions


def read_commands(segment: bytes) -> Iterator[tuple[int, int, bytes]]:
    """Yields the volume, kind and message of each command. See docs/formats.md."""
    offset = FIRST_FRAME_OFFSET
    while segment[offset : offset + 4] == b"TWFR":
        frame_end = offset + FRAME_HEADER.size + FRAME_HEADER.unpack_from(segment, offset)[1]
        offset += FRAME_HEADER.size
        while offset < frame_end:
            record_type, volume, _, _, payload_size = RECORD_HEADER.unpack_from(segment, offset)
            start = offset + RECORD_HEADER.size
            offset = start + payload_size
            while record_type == ENTRY_RECORD and start < offset - 8:
                kind, size = COMMAND_HEADER.unpack_from(segment, start)
                start += COMMAND_HEADER.size + size
                yield volume, kind, segment[start - size : start]


def count_undecided_attempts(directory: Path, transactions: list[Json]) -> Counter[str]:
    """Classifies the attempts that some volume has prepared and, on any of its disks, not decided."""
    prepares: dict[bytes, dict[int, bytes]] = defaultdict(dict)
    decided: dict[bytes, set[int]] = defaultdict(set)
    for path in directory.glob("*/d0?/log/*.segment"):
        for volume, kind, message in read_commands(path.read_bytes()):
            # Both messages start with a volume below 128, and then the attempt's id.
            if kind == PREPARE_COMMAND:
                prepares[message[3:11]][volume] = message
            elif kind == DECISION_COMMAND:
                decided[message[3:11]].add(volume)
    acknowledged = [item["request"]["transactionId"].encode() for item in transactions if "response" in item]
    counts: Counter[str] = Counter()
    for attempt, messages in prepares.items():
        if messages.keys() <= decided[attempt]:
            continue
        # Field 5, the packed participants, follows the start timestamp and the coordinator.
        participant_count = max(message[23] for message in messages.values())
        if len(messages) < participant_count:
            counts["partlyPrepared"] += 1
        elif any(name in message for name in acknowledged for message in messages.values()):
            counts["acknowledged"] += 1
        else:
            counts["unacknowledged"] += 1
    return counts


def generate_archive(root: Path, archive: Path) -> None:
    directory = root / "cluster"
    subprocess.run(["twinstore", "init", Path(__file__).with_name("topology.toml"), "--output", directory], check=True)
    with ArchivedCluster(directory) as cluster:
        cluster.start_processes("--enable-fault-injection")
        cluster_id = cluster.wait_until_healthy()["clusterId"]
        cluster.run_command("token", "create", "office-17", "--role", "writer")
        transactions = [{"request": item, "response": cluster.commit_request(item)} for item in list_initial_requests()]
        cluster.run_command("backup", "create", root / "backup")
        backup_transaction_count = len(transactions)
        transactions += cut_power_under_load(cluster, first_index=48)

    counts = count_undecided_attempts(directory, transactions)
    print(f"{len(transactions)} transactions; undecided attempts: {dict(counts)}")
    if len(counts) < 3 or not any(directory.glob("*/d0?/cells/*.blob")):
        sys.exit("the disks lack a kind of undecided attempt, or a blob file; run again")
    history = {
        "clusterId": cluster_id,
        "undecidedAttemptCounts": counts,
        "backupTransactionCount": backup_transaction_count,
        "transactions": transactions,
    }
    write_archive(root, archive, history, "backup")


def write_archive(root: Path, archive: Path, history: Json, *names: str) -> None:
    (root / "history.json").write_text(json.dumps(history))
    # The reserve holds incompressible bytes, and is safe to delete.
    options = [
        "--exclude=reserve",
        "--exclude=*.socket",
        "--sparse",
        "--sort=name",
        "--owner=0",
        "--group=0",
        "--numeric-owner",
    ]
    command = ["tar", "-cJf", str(archive), *options, "-C", str(root), "cluster", *names, "history.json"]
    subprocess.run(command, check=True, env={**os.environ, "XZ_OPT": "-9"})


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="twinstore-upgrade-") as temporary_directory:
        generate_archive(Path(temporary_directory), Path(sys.argv[1]))
