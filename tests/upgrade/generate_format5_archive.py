"""Usage: PATH=RELEASED_BUILD/bin:$PATH python3 generate_format5_archive.py format-5.tar.xz

Like generate_format3_archive.py, for release 0.3.0, which writes disk format 5. It adds staged values, a split
keyspace, a changed setting, and transactions with outcome keys. history.json also has:

namedCalls  method, request and response of each call with an outcome key. None of them changes a record.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from archived_cluster import ArchivedCluster, Json
from generate_archive import cut_power_under_load, list_initial_requests, make_request, write_archive
from generate_format4_archive import wait_for_moment

SPLIT_VOLUME_COUNT = 10


def make_named_calls(cluster: ArchivedCluster) -> list[Json]:
    """Stores a committed, a failed and an aborted outcome in the keyspace that is split afterwards."""

    def make_name(transaction_id: str) -> Json:
        return {"transactionId": transaction_id, "outcomeKey": f"north/named/{transaction_id}"}

    deletion = {"mutations": [{"key": "south/named/absent", "delete": {}}]}
    false_condition = {"conditions": [{"key": "north/named/absent", "version": "1"}]}
    calls: list[Json] = [
        {"method": "Commit", "request": make_name("committed") | deletion},
        {"method": "Commit", "request": make_name("failed") | deletion | false_condition},
        {"method": "GetTransaction", "request": make_name("aborted") | {"abortIfAbsent": True}},
    ]
    return [
        call | {"response": cluster.wait_for_reply(f"RecordService/{call['method']}", call["request"])}
        for call in calls
    ]


def split_keyspace(cluster: ArchivedCluster) -> None:
    cluster.run_command("keyspace", "split", "north", "--volumes", str(SPLIT_VOLUME_COUNT))
    cluster.wait_for_status(
        lambda status: sum(row["keyspace"] == "north" for row in status["volumes"]) == SPLIT_VOLUME_COUNT
    )
    cluster.wait_until_healthy()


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
        cluster.create_token("office-17")
        cluster.run_command("settings", "set", "storage.outcome_retention_h=200")
        cluster.run_command("backup", "create-key", root / "backup.key")
        history["namedCalls"] = make_named_calls(cluster)
        requests = list_initial_requests()
        commit_requests(requests[:27])
        location: list[str | Path] = [root / "repository", "--key-file", root / "backup.key"]
        with subprocess.Popen(
            ["twinstore", "backup", "follow", *location, "--config", directory / "client.json"]
        ) as follower:
            try:
                cluster.wait_for_status(
                    lambda status: any(int(row.get("restorableVersion", 0)) for row in status.get("backups", []))
                )
                history["backupTransactionCount"] = commit_requests(requests[27:])
                cluster.run_command("backup", "create", root / "backup")
                split_keyspace(cluster)
                history["repositoryTransactionCount"] = commit_requests(list(map(make_request, range(48, 64))))
                wait_for_moment(cluster, location, transactions[-1]["response"]["version"])
            finally:
                follower.kill()
        transactions += cut_power_under_load(cluster, first_index=64)
    write_archive(root, archive, history, "backup", "backup.key", "repository")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="twinstore-upgrade-") as temporary_directory:
        generate_archive(Path(temporary_directory), Path(sys.argv[1]))
