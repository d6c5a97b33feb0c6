"""Usage: PATH=BUILD/bin:$PATH PYTHONPATH=SOURCE/clients/python python3 generate_format4_archive.py format-4.tar.xz

Like generate_format3_archive.py, for the programs and the Python client of commit 160e5a6, which writes disk format 4.
It adds tokens with prefixes, the rounds of transaction helpers, a finished restore, and transactions that only a commit
log holds. history.json also has:

tokens          name -> secret and options of `token create`
plainCommits    token, request, response and restoreEffect of each Commit outside `transactions`
helperRuns      token, transactionId, keys, plateKeys and rounds (request, response) of each run_transaction. A run that
                the power loss interrupted lacks its last response. Each run adds 1 to its own `feeKey`.
initialRecords  the records that plainCommits, the restore and the first backupHelperRunCount helperRuns left
"""

import dataclasses
import itertools
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from unittest import mock

from archived_cluster import ArchivedCluster, Json
from generate_archive import cut_power_under_load, list_initial_requests, make_request, read_commands, write_archive
from twinstore import Add, Client, ClientConfig, Mutation, Put, Record, TwinstoreError

TOKEN_OPTIONS = {
    "office-17": [],
    "whole-keyspace": ["--prefix", "north/", "--read-prefix", "state/"],
    "one-keyspace": ["--prefix", "north/o1/", "--read-prefix", "state/o1/"],
    "three-keyspaces": ["--prefix", "north/o1/", "--prefix", "south/o1/", "--prefix", "state/o1/"],
    "other-office": ["--prefix", "north/o2/", "--prefix", "state/o2/"],
}
# For each token, the prefix of its keys within a keyspace, and the keyspaces that it may write.
TOKEN_SCOPES = {
    "admin": ("o1", ("north", "south", "state")),
    "office-17": ("o1", ("north", "south", "state")),
    "whole-keyspace": ("o1", ("north",)),
    "one-keyspace": ("o1", ("north",)),
    "three-keyspaces": ("o1", ("north", "south", "state")),
    "other-office": ("o2", ("north", "state")),
}
RESTORED_PREFIX = "north/o1/restored/"
COMMIT_COMMAND = 5
COMMIT_RECORD_COMMAND = 6
HELPER_THREAD_COUNT = 12
TEXT = {"text": "text"}


class HistoryWriter:
    def __init__(self, cluster: ArchivedCluster) -> None:
        self.cluster = cluster
        self.config = ClientConfig.read_file(cluster.directory / "client.json")
        self.secrets = {name: cluster.create_token(name, *options) for name, options in TOKEN_OPTIONS.items()}
        self.secrets["admin"] = self.config.token
        self.plain_commits: list[Json] = []
        self.helper_runs: list[Json] = []
        self.setup_ids = (f"setup-{index}" for index in itertools.count())

    def mutate_records(self, *mutations: Json) -> None:
        self.cluster.commit_request({"transactionId": next(self.setup_ids), "mutations": mutations})

    def commit_plain(self, token: str, request: Json, expected: str, restore_effect: str = "none") -> None:
        response = self.cluster.settle_request(request, self.secrets[token])
        if response.get("outcome", response.get("code")) != expected:
            sys.exit(f"{request} got {response}; expected {expected}")
        row = {"token": token, "request": request, "response": response, "restoreEffect": restore_effect}
        self.plain_commits.append(row)

    def write_plain_commits(self, token: str) -> None:
        """The cause of each failure is removed afterwards, so a request that ran again would commit."""
        office, keyspaces = TOKEN_SCOPES[token]
        prefixes = [f"{keyspace}/{office}/{token}" for keyspace in keyspaces]

        def make_fees(name: str) -> list[Json]:
            return [{"key": f"{prefix}/{name}", "add": {"delta": "1", "returnValue": True}} for prefix in prefixes]

        self.commit_plain(token, {"transactionId": f"{token}-all", "mutations": make_fees("all")}, "OUTCOME_COMMITTED")
        request: Json = {"transactionId": f"{token}-one", "mutations": make_fees("one")[:1]}
        request["conditions"] = [{"key": f"state/{office}/absent", "version": "0"}]
        self.commit_plain(token, request, "OUTCOME_COMMITTED")

        obstacle = f"{prefixes[-1]}/obstacle"
        self.mutate_records({"key": obstacle, "put": TEXT})
        request = {"transactionId": f"{token}-failed-condition", "mutations": make_fees("failed-condition")}
        self.commit_plain(token, request | {"conditions": [{"key": obstacle}]}, "OUTCOME_CONDITION_FAILED")
        mutations = [*make_fees("failed-add"), {"key": obstacle, "add": {"delta": "1"}}]
        self.commit_plain(token, {"transactionId": f"{token}-failed-add", "mutations": mutations}, "invalid_argument")
        self.mutate_records({"key": obstacle, "delete": {}})

    def run_helper(
        self,
        token: str,
        transaction_id: str,
        keys: Sequence[str],
        written_keyspaces: Sequence[str],
        *,
        conflict_count: int = 0,
        is_abandoned: bool = False,
        key_prefix: str = "",
    ) -> None:
        """The first `conflict_count` rounds fail. With `is_abandoned`, the function then raises an exception."""
        office = TOKEN_SCOPES[token][0]
        prefixes = [f"{keyspace}/{office}/{key_prefix}{transaction_id}" for keyspace in written_keyspaces]
        mutations: list[Mutation] = [Add(f"{prefixes[0]}/fee", 1), *(Put(f"{item}/plate", "text") for item in prefixes)]
        rounds: list[Json] = []
        run = {"token": token, "transactionId": transaction_id, "keys": keys, "feeKey": mutations[0].key}
        self.helper_runs.append(run | {"plateKeys": [item.key for item in mutations[1:]], "rounds": rounds})

        def build_mutations(_: list[Record]) -> list[Mutation]:
            if len(rounds) < conflict_count:
                self.mutate_records({"key": keys[-1], "add": {"delta": "1"}})
            elif is_abandoned:
                raise InterruptedError
            return mutations

        with Client(dataclasses.replace(self.config, token=self.secrets[token]), timeout=10) as client:

            def record_round(request: Json, deadline: float) -> Json:
                rounds.append({"request": request})
                response: Json = vars(Client)["_commit_round"](client, request, deadline)
                rounds[-1]["response"] = response
                return response

            with mock.patch.object(client, "_commit_round", record_round), suppress(InterruptedError):
                client.run_transaction(keys, build_mutations, transaction_id=transaction_id)

    def write_helper_runs(self, token: str) -> None:
        office, keyspaces = TOKEN_SCOPES[token]
        shapes = {
            "local": (["north"], ["north"]),
            "wide": (["north", "state"], keyspaces),
            # The keyspace of the first key is not mutated. Two of the tokens may not write that key.
            "first-key-elsewhere": (["state", "north"], ["north"]),
            "all-keys-elsewhere": (["north"], keyspaces[-1:]),
        }
        for (shape, (read_keyspaces, written_keyspaces)), conflict_count in itertools.product(shapes.items(), (0, 2)):
            name = f"{token}-{shape}-{conflict_count}"
            keys = [f"{keyspace}/{office}/{name}/read" for keyspace in read_keyspaces]
            self.run_helper(token, name, keys, written_keyspaces, conflict_count=conflict_count)
        keys = [f"north/{office}/{token}-abandoned/read"]
        self.run_helper(token, f"{token}-abandoned", keys, keyspaces, conflict_count=2, is_abandoned=True)
        self.run_helper(token, f"{token}-many-rounds", [f"north/{office}/{token}/hot"], keyspaces, conflict_count=9)

    def write_shared_ids(self) -> None:
        """Two offices with disjoint prefixes use the same ids, so an id has several outcomes in one keyspace."""
        for token in ("three-keyspaces", "other-office"):
            office = TOKEN_SCOPES[token][0]
            mutations = [{"key": f"north/{office}/shared-plain/fee", "add": {"delta": "1"}}]
            self.commit_plain(token, {"transactionId": "shared-plain", "mutations": mutations}, "OUTCOME_COMMITTED")
            keys = [f"north/{office}/shared-helper/read"]
            self.run_helper(token, "shared-helper", keys, ["north"], conflict_count=int(office == "o2"))

    def restore_prefix(self, backup: Path) -> None:
        def commit_fees(name: str, restore_effect: str, *prefixes: str) -> None:
            for token in ("office-17", "three-keyspaces"):
                fees = [{"key": f"{prefix}{token}-{name}", "add": {"delta": "1"}} for prefix in prefixes]
                request = {"transactionId": f"{token}-{name}", "mutations": fees}
                self.commit_plain(token, request, "OUTCOME_COMMITTED", restore_effect)

        commit_fees("before-backup", "kept", RESTORED_PREFIX)
        self.run_helper("office-17", "kept", [f"{RESTORED_PREFIX}read"], ["north"], key_prefix="restored/")
        self.cluster.run_command("backup", "create", backup, RESTORED_PREFIX)
        commit_fees("reverted", "reverted", RESTORED_PREFIX)
        commit_fees("partly-reverted", "partlyReverted", RESTORED_PREFIX, "state/o1/")
        self.cluster.run_command("backup", "restore", backup, "--existing", "replace")

    def run_helpers_until_failure(self, thread_index: int, is_stopped: threading.Event) -> None:
        token = list(TOKEN_SCOPES)[thread_index % len(TOKEN_SCOPES)]
        office, keyspaces = TOKEN_SCOPES[token]
        with suppress(TwinstoreError):
            for index in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count()):
                name = f"load-{thread_index:02}-{index:03}"
                self.run_helper(token, name, [f"north/{office}/{name}/read"], keyspaces)


def count_unapplied_transactions(directory: Path, transactions: list[Json], helper_runs: list[Json]) -> Counter[str]:
    """Counts the transactions that a commit log holds, and whose first mutation is in no volume's log."""
    messages: dict[int, list[bytes]] = {COMMIT_COMMAND: [], COMMIT_RECORD_COMMAND: []}
    for path in directory.glob("*/d0?/log/*.segment"):
        for _, kind, message in read_commands(path.read_bytes()):
            messages.get(kind, []).append(message)
    applied, logged = b"".join(messages[COMMIT_COMMAND]), b"".join(messages[COMMIT_RECORD_COMMAND])
    counts: Counter[str] = Counter()
    rounds = [item for run in helper_runs for item in run["rounds"] if item["request"]["mutations"]]
    for kind, items in (("Commit", transactions), ("Round", rounds)):
        for item in items:
            key = item["request"]["mutations"][0]["key"].encode()
            if key in logged and key not in applied:
                counts[("acknowledged" if "response" in item else "unacknowledged") + kind] += 1
    return counts


def wait_for_moment(cluster: ArchivedCluster, location: list[str | Path], version: str) -> None:
    """Waits until the repository can restore `version`."""
    command = ["twinstore", "backup", "restore", *location, "--at", version, "--existing", "replace", "--dry-run"]
    while subprocess.run([*command, "--config", cluster.directory / "client.json"], capture_output=True).returncode:
        time.sleep(1)


def generate_archive(root: Path, archive: Path) -> None:
    directory = root / "cluster"
    subprocess.run(["twinstore", "init", Path(__file__).with_name("topology.toml"), "--output", directory], check=True)
    transactions: list[Json] = []
    history: Json = {"transactions": transactions}
    with ArchivedCluster(directory) as cluster:

        def commit_requests(requests: list[Json]) -> int:
            transactions.extend({"request": item, "response": cluster.commit_request(item)} for item in requests)
            return len(transactions)

        cluster.start_processes("--enable-fault-injection")
        history["clusterId"] = cluster.wait_until_healthy()["clusterId"]
        writer = HistoryWriter(cluster)
        for token in TOKEN_SCOPES:
            writer.write_plain_commits(token)
        writer.write_shared_ids()
        cluster.run_command("backup", "create-key", root / "backup.key")
        location: list[str | Path] = [root / "repository", "--key-file", root / "backup.key"]
        with subprocess.Popen(
            ["twinstore", "backup", "follow", *location, "--config", directory / "client.json"]
        ) as follower:
            try:
                # The base holds the transactions above, and the segments those below, with the restore.
                cluster.wait_for_status(
                    lambda status: any(int(row.get("restorableVersion", 0)) for row in status.get("backups", []))
                )
                for token in TOKEN_SCOPES:
                    writer.write_helper_runs(token)
                writer.restore_prefix(root / "prefix-backup")
                history["initialRecords"] = cluster.export_records()
                history["backupHelperRunCount"] = len(writer.helper_runs)
                history["backupTransactionCount"] = commit_requests(list_initial_requests())
                cluster.run_command("backup", "create", root / "backup")
                history["repositoryTransactionCount"] = commit_requests(list(map(make_request, range(48, 64))))
                wait_for_moment(cluster, location, transactions[-1]["response"]["version"])
            finally:
                follower.kill()
        is_stopped = threading.Event()
        with ThreadPoolExecutor(HELPER_THREAD_COUNT) as executor:
            futures = [
                executor.submit(writer.run_helpers_until_failure, index, is_stopped)
                for index in range(HELPER_THREAD_COUNT)
            ]
            transactions += cut_power_under_load(cluster, first_index=64)
            is_stopped.set()
            for future in futures:
                future.result()

    counts = count_unapplied_transactions(directory, transactions, writer.helper_runs)
    print(f"{len(transactions)} transactions, {len(writer.helper_runs)} helper runs; unapplied: {dict(counts)}")
    if len(counts) < 4:
        sys.exit("the commit logs lack a kind of unapplied transaction; run again")
    history |= {
        "tokens": {
            name: {"secret": secret, "options": TOKEN_OPTIONS.get(name, [])} for name, secret in writer.secrets.items()
        },
        "plainCommits": writer.plain_commits,
        "helperRuns": writer.helper_runs,
        "unappliedCounts": counts,
    }
    write_archive(root, archive, history, "backup", "prefix-backup", "backup.key", "repository")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="twinstore-upgrade-") as temporary_directory:
        generate_archive(Path(temporary_directory), Path(sys.argv[1]))
