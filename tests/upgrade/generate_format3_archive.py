"""Usage: PATH=RELEASED_BUILD/bin:$PATH python3 generate_format3_archive.py format-3.tar.xz

Like generate_archive.py, for a build that writes disk and backup format 3. It adds a continuous backup's repository.
"""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

from archived_cluster import ArchivedCluster, Json
from generate_archive import cut_power_under_load, list_initial_requests, make_request, write_archive

# Longer than the follower needs to save a small base, or a segment.
SAVE_DELAY_SECONDS = 15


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
        cluster.run_command("token", "create", "office-17", "--role", "writer")
        cluster.run_command("backup", "create-key", root / "backup.key")
        requests = list_initial_requests()
        commit_requests(requests[:27])
        options = ["--key-file", root / "backup.key", "--config", directory / "client.json"]
        with subprocess.Popen(["twinstore", "backup", "follow", root / "repository", *options]) as follower:
            try:
                time.sleep(SAVE_DELAY_SECONDS)
                history["backupTransactionCount"] = commit_requests(requests[27:])
                cluster.run_command("backup", "create", root / "backup")
                history["repositoryTransactionCount"] = commit_requests(list(map(make_request, range(48, 64))))
                time.sleep(SAVE_DELAY_SECONDS)
            finally:
                follower.kill()
        transactions += cut_power_under_load(cluster, first_index=64)
    write_archive(root, archive, history, "backup", "backup.key", "repository")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="twinstore-upgrade-") as temporary_directory:
        generate_archive(Path(temporary_directory), Path(sys.argv[1]))
