"""A controller whose data directory is a small file system, in a mount namespace."""

import contextlib
import os
import sys
import time
import unittest

from maintenance_test_case import WAIT_TIMEOUT_SECONDS, MaintenanceTestCase

NAMESPACE_VARIABLE = "TWINSTORE_TEST_NAMESPACE"


class FullControllerDiskTest(MaintenanceTestCase):
    lab_options = "--nodes-per-site 2 --disk-groups 2 --volumes 2"

    def test_member_keeps_its_data_while_its_file_system_is_full(self) -> None:
        self.wait_until_healthy()
        data_directory = self.lab_directory / "north-c1/etcd"
        self.inject_faults("kill", "controller:north-c1")
        original_directory = data_directory.rename(self.directory / "original")
        data_directory.mkdir()
        self.run_program("mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", data_directory)
        self.addCleanup(self.run_program, "umount", "--lazy", data_directory)
        self.run_program("cp", "-aT", original_directory, data_directory)
        self.inject_faults("start", "controller:north-c1")
        list_command = f"controller list --config {self.lab_directory / 'witness/config.toml'}"
        self.wait_until_healthy()

        def fill_file_system() -> None:
            with contextlib.suppress(OSError), (data_directory / "filler").open("ab", buffering=0) as filler:
                while True:
                    filler.write(bytes(1 << 20))

        fill_file_system()
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while "its file system is full" not in (output := self.run_command(list_command)):
            self.assertLess(time.monotonic(), deadline, output)
            self.assertFalse((data_directory / "etcd.retired").exists())
            # A failed allocation of etcd returns its space.
            fill_file_system()
            # Each token enlarges etcd's database.
            self.run_program("bash", "-c", f"twinstore token create t{time.monotonic_ns()} --role reader || true")

        (data_directory / "filler").unlink()
        self.wait_until_healthy()
        self.assertFalse((data_directory / "etcd.retired").exists())


if __name__ == "__main__":
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv])
    unittest.main()
