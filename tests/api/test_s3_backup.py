"""A continuous backup in S3. The test with SeaweedFS, an S3-compatible store, is skipped unless `weed` is on PATH."""

import contextlib
import http.server
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import unittest
from pathlib import Path
from unittest import mock

from backup_test_case import BackupTestCase, wait_until
from mock_s3_store import run_mock_store
from twinstore import Put

ACCESS_KEY_ID = "backup-test"
SECRET_ACCESS_KEY = "backup/test+secret"
SERVICES = ("master", "volume", "filer", "s3")


def find_free_ports(count: int) -> list[int]:
    """Return ports above the ephemeral range, which no outgoing connection takes before the server binds them."""
    last_ephemeral_port = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[1])
    ports = []
    for port in range(last_ephemeral_port + 1, 2**16):
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            ports.append(port)
        if len(ports) == count:
            return ports
    raise OSError(f"fewer than {count} ports are free above {last_ephemeral_port}")


def make_environment(endpoint: str) -> dict[str, str]:
    return {
        "AWS_ENDPOINT_URL": endpoint,
        "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID,
        "AWS_SECRET_ACCESS_KEY": SECRET_ACCESS_KEY,
        "no_proxy": "127.0.0.1,localhost",
    }


@unittest.skipUnless(shutil.which("weed"), "needs SeaweedFS")
class S3BackupTest(BackupTestCase):
    def setUp(self) -> None:
        directory = self.directory / "seaweed"
        directory.mkdir()
        credentials = [{"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}]
        identity = {"name": "backup", "credentials": credentials, "actions": ["Admin", "Read", "Write"]}
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        names = [f"{service}.port{suffix}" for service in SERVICES for suffix in ("", ".grpc")]
        ports = dict(zip(names, find_free_ports(len(names)), strict=True))
        options = (
            "-ip=127.0.0.1 -dir=. -s3 -s3.config=s3.json -s3.port.iceberg=0 -master.telemetry=false "
            "-master.volumeSizeLimitMB=64 -volume.max=20 -s3.localSocket=s3.sock -filer.localSocket=filer.sock"
        )
        self.server = subprocess.Popen(
            ["weed", "server", *options.split(), *(f"-{name}={port}" for name, port in ports.items())],
            cwd=directory,
            stderr=subprocess.DEVNULL,
        )
        self.addCleanup(self.server.wait)
        self.addCleanup(self.server.kill)
        endpoint = f"http://127.0.0.1:{ports['s3.port']}"
        self.enterContext(mock.patch.dict(os.environ, make_environment(endpoint)))
        create_bucket = (
            "curl --silent --fail --output /dev/null --request PUT --aws-sigv4 aws:amz:us-east-1:s3 "
            f"--user {ACCESS_KEY_ID}:{SECRET_ACCESS_KEY} --header x-amz-content-sha256:UNSIGNED-PAYLOAD "
            f"{endpoint}/backups"
        )
        wait_until(lambda: subprocess.run(create_bucket.split(), check=False).returncode == 0, "the bucket exists")

    def test_backup_and_restore(self) -> None:
        location = "s3://backups/registry=1/main"
        for index in range(20):
            self.client.commit([Put(f"north/photo/{index}", os.urandom(2**20))])
        followers = [self.start_follower(f"{location} --base-interval-days 0.0001")]
        self.wait_for_backup(location)

        # The store refuses the second writer of a segment.
        followers.append(self.start_follower(f"{location} --base-interval-days 0.0001"))
        wait_until(lambda: any(follower.poll() == 1 for follower in followers), "one follower has stopped")

        self.server.send_signal(signal.SIGSTOP)
        version = self.client.commit([Put("south/during-outage", 1)]).version
        expected = self.scan_values("")
        last_version = self.client.commit([Put("north/photo/0", "bad"), Put("state/extra", "bad")]).version
        self.server.send_signal(signal.SIGCONT)
        self.wait_for_backup(location, last_version)
        for follower in followers:
            self.stop_follower(follower)
        self.run_backup(f"restore {location} --at {version} --existing replace")
        self.assertTrue(self.scan_values("") == expected)
        self.run_backup(f"verify {location}")

        follower = self.start_follower(f"{location} --base-interval-days 0 --retention-days 0")
        wait_until(lambda: (self.list_periods(location) or [(0, 0)])[0][0] > last_version, "old bases have expired")
        self.assertIsNone(follower.poll())

        # Another endpoint may hold a copy under the same bucket and path.
        self.stop_follower(follower)
        endpoint = os.environ["AWS_ENDPOINT_URL"].replace("127.0.0.1", "localhost")
        with mock.patch.dict(os.environ, {"AWS_ENDPOINT_URL": endpoint}):
            self.start_follower(location)
        wait_until(lambda: len(self.client.call_admin("GetStatus")["backups"]) == 2, "each endpoint has a status")

        self.run_backup("create s3://backups/snapshot south/")
        self.client.commit([Put("south/during-outage", 2)])
        self.run_backup("restore s3://backups/snapshot --existing replace")
        self.assertEqual(self.scan_values("south/"), {"south/during-outage": 1})

        self.assertIn("holds no backup", self.run_backup("list s3://backups/other", 1))
        self.assertIn("NoSuchBucket", self.run_backup("list s3://missing", 1))
        with mock.patch.dict(os.environ, {"AWS_SECRET_ACCESS_KEY": "wrong"}):
            self.assertIn("status 403", self.run_backup(f"list {location}", 1))
        with mock.patch.dict(os.environ, {"AWS_ENDPOINT_URL": ""}):
            self.assertIn("AWS_ENDPOINT_URL", self.run_backup(f"list {location}", 1))


class S3FaultTest(BackupTestCase):
    def setUp(self) -> None:
        self.store = self.enterContext(run_mock_store())
        self.enterContext(mock.patch.dict(os.environ, make_environment(f"http://127.0.0.1:{self.store.server_port}")))

    def test_backup_without_its_catalog_is_not_overwritten(self) -> None:
        self.run_backup("create s3://backups/monday")
        for name in ("catalog", "spare-catalog"):
            del self.store.objects[f"monday/{name}"]
            objects = dict(self.store.objects)
            for command in ("create", "follow"):
                self.assertIn("choose another location", self.run_backup(f"{command} s3://backups/monday", 1))
            self.assertEqual(self.store.objects, objects)

    def test_follower_continues_if_it_cannot_read_back_an_object(self) -> None:
        self.store.unanswered_key = "changes-000000/0000000001"
        command = f"twinstore backup follow s3://backups north/ --key-file key --config {self.config_path}".split()
        follower = self.enterContext(subprocess.Popen(command, cwd=self.directory, stderr=subprocess.PIPE, text=True))
        self.addCleanup(follower.kill)
        self.assertTrue(any("retrying" in line and "503" in line for line in follower.stderr or ()))
        self.store.unanswered_key = ""
        self.wait_for_backup("s3://backups", self.client.commit([Put("north/a", 1)]).version)

    def test_store_without_a_required_feature_is_refused(self) -> None:
        for defect, message in (
            ("If-None-Match", "ignores the header .*If-None-Match"),
            ("If-Match", "ignores the header .*If-Match"),
            ("weak ETag", "refuses a PUT whose If-Match"),
            ("lost replacement", "does not return the latest PUT"),
            ("empty listing", "omits a new object"),
        ):
            with self.subTest(defect):
                self.store.defect = defect
                for command in ("follow", "create"):
                    self.assertRegex(self.run_backup(f"{command} s3://backups north/", exit_code=1), message)
                self.assertEqual(self.store.objects, {})

    def test_invalid_listing_is_repeated(self) -> None:
        location = "s3://backups/a&b"
        follower = self.start_follower(f"{location} north/listed/ --name listed --partitions 1")
        self.wait_for_backup(location, self.client.commit([Put("north/listed/a", 1)]).version)
        self.stop_follower(follower)
        expected = self.list_periods(location)
        for body in (
            "",
            "<ListBucketResult><IsTruncated>false</IsTruncated>",
            "<Error><Code>InternalError</Code></Error>",
            "<ListBucketResult/>",
            "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
            "<ListBucketResult><IsTruncated>false</IsTruncated><KeyCount>1</KeyCount></ListBucketResult>",
            "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>x</Key></Contents></ListBucketResult>",
        ):
            with self.subTest(body):
                self.store.listing_urls.clear()
                self.store.next_listing = body
                self.assertEqual(self.list_periods(location), expected)
                self.assertEqual(self.store.listing_urls[0], self.store.listing_urls[1])


class S3RetryTest(unittest.TestCase):
    def test_transient_failures_are_retried(self) -> None:
        replies = [
            (400, "RequestTimeout"),
            (408, ""),
            (503, "SlowDown"),
            (403, "RequestTimeTooSkewed"),
            (404, "NoSuchKey"),
        ]

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                status, code = replies.pop(0)
                self.send_response(status)
                self.end_headers()
                self.wfile.write(f"<Error><Code>{code}</Code></Error>".encode())

        server = self.enterContext(http.server.HTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        key_file = f"{self.enterContext(tempfile.TemporaryDirectory())}/key"
        subprocess.run(["twinstore", "backup", "create-key", key_file], check=True)
        result = subprocess.run(
            ["twinstore", "backup", "list", "s3://backups", "--key-file", key_file],
            env=os.environ | make_environment(f"http://127.0.0.1:{server.server_port}"),
            capture_output=True,
            text=True,
            check=False,
        )
        self.assertIn("holds no backup", result.stderr)
        self.assertEqual(replies, [])


if __name__ == "__main__":
    unittest.main()
