"""Usage: PATH=RELEASE_0.3.0/bin:$PATH python3 generate_misforked_archive.py misforked.tar.xz

Makes release 0.3.0 fork the child of each keyspace again, by one inverted bit in a log segment, and then spreads the
wrong copy by rebuilds: to all four disks in north, to two in south, and to no other in state. history.json has:

records  every acknowledged record
"""

import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from archived_cluster import NODES, ArchivedCluster, Json
from generate_archive import write_archive

# The purge of values of 8 KiB or more flushes the parent's cells within seconds.
LARGE_TEXT = "v" * 9000
FIRST_FRAME_OFFSET = 8192
SALT_OFFSET = 24
# For each keyspace: the node whose log is damaged, and the groups of nodes that are then rebuilt from it.
PLANS: dict[str, tuple[str, list[list[str]]]] = {
    "north": ("north-02", [["north-01"], ["south-01", "south-02"]]),
    "south": ("south-02", [["south-01"]]),
    "state": ("north-02", []),
}


class Generator:
    def __init__(self, cluster: ArchivedCluster) -> None:
        self.cluster = cluster
        self.records: dict[str, Json] = {}

    def put_record(self, keyspace: str, text: str) -> None:
        key = f"{keyspace}/record-{len(self.records):04d}"
        self.records[key] = {"text": text}
        self.cluster.commit_request({"transactionId": key, "mutations": [{"key": key, "put": self.records[key]}]})

    def get_disk_directory(self, node: str) -> Path:
        return next((self.cluster.directory / node).rglob("d01"))

    def find_active_segment(self, node: str) -> Path:
        """Returns the last segment that has a frame. A later one is a spare."""
        segments = sorted(self.get_disk_directory(node).glob("log/*.segment"))
        return [path for path in segments if path.read_bytes()[FIRST_FRAME_OFFSET:].startswith(b"TWFR")][-1]

    def list_volumes(self, keyspace: str) -> list[Json]:
        return [row for row in self.cluster.wait_until_healthy()["volumes"] if row["keyspace"] == keyspace]

    def wait_for_recovery(self) -> None:
        time.sleep(5)
        self.cluster.wait_until_healthy()
        time.sleep(8)

    def damage_split(self, keyspace: str, node: str, location: list[str | Path]) -> None:
        """Splits the keyspace within one segment of the node's disk, and damages that segment."""
        for _ in range(20):
            self.put_record(keyspace, LARGE_TEXT)
        if keyspace == "north":
            self.cluster.run_command("backup", "create", *location)
        first_segment = self.find_active_segment(node)
        while (segment := self.find_active_segment(node)) == first_segment or int(segment.stem) < 3:
            self.cluster.commit_request(
                {"transactionId": str(time.time()), "mutations": [{"key": "filler/x", "put": {"text": LARGE_TEXT}}]}
            )
        parent_id = self.list_volumes(keyspace)[0]["id"]
        self.cluster.run_command("keyspace", "split", keyspace, "--volumes", "2")
        while len(volumes := self.list_volumes(keyspace)) < 2:
            time.sleep(0.2)
        cells = self.get_disk_directory(node) / "cells"
        time.sleep(2)
        fork_time = next(cells.glob(f"{volumes[1]['id']}-*/CURRENT")).stat().st_mtime
        while next(cells.glob(f"{parent_id}-*/state")).stat().st_mtime <= fork_time:
            time.sleep(0.2)
        self.cluster.kill_processes(node)
        time.sleep(3)
        if self.find_active_segment(node) != segment:
            raise RuntimeError(f"{node} began a segment after {segment.name}")
        data = bytearray(segment.read_bytes())
        data[SALT_OFFSET] ^= 1
        segment.write_bytes(data)
        self.cluster.start_process(node)
        self.wait_for_recovery()

    def rebuild_nodes(self, nodes: list[str]) -> None:
        self.cluster.kill_processes(*nodes)
        time.sleep(3)
        for node in nodes:
            shutil.rmtree(directory := self.get_disk_directory(node))
            directory.mkdir()
            self.cluster.start_process(node)
        self.wait_for_recovery()


def generate_archive(root: Path, archive: Path) -> None:
    topology = Path(__file__).with_name("topology.toml").read_text()
    topology = topology.replace('["d01", "d02"]', '["d01"]').replace("volume_count = 5", "volume_count = 1")
    topology = re.sub(r"# More than.*\nkeyspaces = \[", 'keyspaces = [{ name = "filler", volume_count = 1 },', topology)
    (root / "topology.toml").write_text(topology)
    subprocess.run(["twinstore", "init", root / "topology.toml", "--output", root / "cluster"], check=True)
    with ArchivedCluster(root / "cluster") as cluster:
        generator = Generator(cluster)
        cluster.start_processes()
        cluster.wait_until_healthy()
        for keyspace, (node, rebuilds) in PLANS.items():
            generator.damage_split(keyspace, node, [root / "backup"])
            for nodes in rebuilds:
                generator.rebuild_nodes(nodes)
        cluster.wait_until_healthy()
        cluster.kill_processes(*NODES)
    write_archive(root, archive, {"records": generator.records, "transactions": []}, "backup")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="twinstore-upgrade-") as temporary_directory:
        generate_archive(Path(temporary_directory), Path(sys.argv[1]))
