"""A released cluster has one witness, and no etcd addresses in its map."""

import unittest
from pathlib import Path

from archive_test_case import ArchiveTestCase


class ReleasedControllersTest(ArchiveTestCase):
    archive = Path(__file__).with_name("format-4.tar.xz")

    def test_cluster_grows_to_three_witnesses(self) -> None:
        self.start_cluster()
        self.check_versions_and_learn_outcomes()
        for name, port in (("witness-2", 7976), ("witness-3", 7979)):
            options = ["--site", "witness", "--directory", str(self.cluster.directory)]
            for offset, listener in enumerate(("peer", "etcd-client", "etcd-peer")):
                options += [f"--{listener}-address", f"127.84.87.1:{port + offset}"]
            self.cluster.run_command("controller", "add", name, *options)
            self.cluster.start_process(name)
        self.assertEqual(sum(row.get("isVoter", False) for row in self.cluster.wait_until_healthy()["controllers"]), 7)
        self.cluster.kill_processes("witness", "north-c1", "north-c2", "north-01", "north-02")
        self.check_records()


if __name__ == "__main__":
    unittest.main()
