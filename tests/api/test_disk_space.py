"""Fills the disks of a running cluster, with one tag and with many, and deletes the records again."""

import base64
import json
import os
import ssl
import time
import unittest
import urllib.error
import urllib.request
import uuid

from maintenance_test_case import WAIT_TIMEOUT_SECONDS, MaintenanceTestCase, Status, has_finding

PHOTO_BYTES = 400_000
# Uploads take up to 30 MiB beyond their data and the log retention (journal/bugs/bug-U6-commit-logs-keep-space.md).
CAPACITY_BYTES = 256 << 20


def list_copy_disks(status: Status) -> list[list[str]]:
    return [sorted(replica["disk"] for replica in volume["replicas"]) for volume in status["volumes"]]


class DiskSpaceTestCase(MaintenanceTestCase):
    def setUp(self) -> None:
        nodes = [node["name"] for node in self.wait_until_healthy()["nodes"]]
        self.set_disk_capacity(CAPACITY_BYTES >> 20, *nodes)
        self.wait_for_status(
            lambda status: all(int(disk.get("capacityBytes", 0)) == CAPACITY_BYTES for disk in status["disks"])
        )
        self.wait_until_healthy()

    def commit_mutation(self, mutation: Status) -> str:
        """Returns the message of a refusal for lack of space, or "" once the mutation is committed."""
        config = json.loads(self.config_path.read_text())
        request = urllib.request.Request(
            config["sites"]["north"][0] + "/twinstore.v1.RecordService/Commit",
            json.dumps({"transactionId": str(uuid.uuid4()), "mutations": [mutation]}).encode(),
            {"Authorization": f"Bearer {config['token']}", "Content-Type": "application/json"},
        )
        context = ssl.create_default_context(cafile=self.lab_directory / config["ca_file"])
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while True:
            try:
                with urllib.request.urlopen(request, context=context, timeout=WAIT_TIMEOUT_SECONDS):
                    return ""
            except urllib.error.HTTPError as error:
                message = str(json.load(error)["message"])
                if "Twinstore-Disk-Full" in error.headers:
                    return message
                self.assertIn(error.code, (429, 503, 504), message)
                self.assertLess(time.monotonic(), deadline, message)
                time.sleep(0.1)

    def put_photo(self, key: str) -> str:
        return self.commit_mutation({"key": key, "put": {"data": base64.b64encode(os.urandom(PHOTO_BYTES)).decode()}})

    def delete_keys(self, keys: list[str]) -> None:
        for key in keys:
            self.assertEqual(self.commit_mutation({"key": key, "delete": {}}), "")


class LargeTagTest(DiskSpaceTestCase):
    lab_options = "--nodes-per-site 3 --disks-per-node 1 --disk-groups 3 --disk-mode modelled --volumes 4"
    lab_options += " --log-retention-mib 4"

    def test_only_the_tag_is_refused_after_a_warning(self) -> None:
        keys: list[str] = []
        while len(keys) * PHOTO_BYTES < CAPACITY_BYTES * 0.35:
            keys.append(f"north/{{office}}/{len(keys)}")
            self.assertEqual(self.put_photo(keys[-1]), "")
        copy_disks = list_copy_disks(self.wait_for_status(lambda status: has_finding(status, "VOLUMES_LARGE")))
        while not (refusal := self.put_photo(key := f"north/{{office}}/{len(keys)}")):
            keys.append(key)
            self.assertLess(len(keys) * PHOTO_BYTES, CAPACITY_BYTES)
        self.assertIn("too large", refusal)
        status = self.wait_for_status(lambda status: has_finding(status, "VOLUMES_FULL"))
        self.assertEqual({disk["state"] for disk in status["disks"]}, {"COMPONENT_STATE_UP"})
        self.assertFalse(has_finding(status, "DISKS_FILLING"), status["disks"])
        self.assertEqual(list_copy_disks(status), copy_disks)
        for index in range(8):
            self.assertEqual(self.put_photo(f"state/{index}"), "")

        self.delete_keys(keys)
        self.wait_for_status(lambda status: not has_finding(status, "VOLUMES_FULL"))
        self.wait_for_status(lambda status: not has_finding(status, "VOLUMES_LARGE"))
        self.assertEqual(self.put_photo(keys[0]), "")


class FullDisksTest(DiskSpaceTestCase):
    lab_options = "--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --disk-mode modelled --volumes 16"
    lab_options += " --log-retention-mib 4"

    def test_deletions_return_the_space(self) -> None:
        keys: list[str] = []
        while not (refusal := self.put_photo(key := f"north/{len(keys)}")):
            keys.append(key)
        self.assertIn("is full", refusal)
        self.delete_keys(keys)
        self.wait_for_status(
            lambda status: all(int(disk["usedBytes"]) < CAPACITY_BYTES / 4 for disk in status["disks"])
        )
        self.wait_until_healthy()
        self.assertEqual(self.put_photo(keys[0]), "")


if __name__ == "__main__":
    unittest.main()
