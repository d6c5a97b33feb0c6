"""Searches by name, on a lab cluster."""

import contextlib
import itertools
import sys
import unittest
from unittest import mock

from lab_test_case import REPOSITORY, LabTestCase
from twinstore import Client, ClientConfig, Put, TwinstoreError
from twinstore.dispatcher import Dispatcher


class SearchTest(LabTestCase):
    def setUp(self) -> None:
        self.config = ClientConfig.read_file(self.config_path)
        self.client = self.enterContext(Client(self.config, timeout=30))

    def put_records(self, prefix: str) -> list[str]:
        keys = [f"{prefix}{index:02}" for index in range(30)]
        self.client.commit([Put(key, "text") for key in keys])
        return keys

    def test_abandoned_first_pages_block_no_scan_or_backup(self) -> None:
        keys = self.put_records("state/surname/SMITH/")
        request = {"prefix": "state/surname/SMITH", "limit": 20}
        dispatcher = Dispatcher(self.config, None)
        self.addCleanup(dispatcher.pool.close)
        for _ in range(300):
            page = dispatcher.call_method("RecordService/Scan", request, 30)
            self.assertEqual([record["key"] for record in page["records"]], keys[:20])
        self.assertEqual(len(self.run_command("scan state/surname/SMITH --limit 20").splitlines()), 20)
        self.run_command("backup create first-pages")

    def test_search_continues_from_a_key(self) -> None:
        keys = self.put_records("state/paged/")
        first = self.client.search("state/paged/")
        second = self.client.search("state/paged/", start_key=first.next_start_key)
        self.assertEqual([record.key for record in first.records + second.records], keys)
        self.assertEqual(second.next_start_key, "")

    def test_scan_that_stops_early_releases_its_snapshot(self) -> None:
        keys = self.put_records("state/released/")
        with (
            mock.patch.object(self.client, "_release_scan", wraps=self.client._release_scan) as release_scan,
            mock.patch("twinstore.client.RELEASE_TIMEOUT_SECONDS", 30),
            contextlib.closing(self.client.scan("state/released/", page_size=5)) as records,
        ):
            self.assertEqual(len(list(itertools.islice(records, 7))), 7)
        self.client.commit([Put(keys[0], "changed")])
        with self.assertRaisesRegex(TwinstoreError, "aborted"):
            self.client._call_record_method("Scan", release_scan.call_args.args[0])

    def test_index_example(self) -> None:
        command = (sys.executable, REPOSITORY / "clients/python/customer_index.py", "--config", self.config_path)
        for customer in ("north c1 Smith Zoë", "south c2 Smithers Al", "north c3 Smid Bo", "north c4 O'Neil Jo"):
            self.run_program(*command, "save", *customer.split())
        self.assertEqual(self.run_program(*command, "find", "oneil"), "O'Neil, Jo: north/{c4}/name\n")
        self.assertEqual(
            self.run_program(*command, "find", "smith", "--limit", "1").splitlines(),
            ["Smith, Zoë: north/{c1}/name", "more: --start-key state/name/{SMI}/SMITHERS/AL/c2/south"],
        )
        self.run_program(*command, "save", "north", "c1", "Jones", "Zoë")
        self.assertEqual(self.run_program(*command, "find", "smith"), "Smithers, Al: south/{c2}/name\n")
        for customer in ("north c5 Lee Al", "south c5 Lee Al", "south c5 Kim Al"):
            self.run_program(*command, "save", *customer.split())
        self.assertEqual(self.run_program(*command, "find", "lee"), "Lee, Al: north/{c5}/name\n")
        # A scan has at most one partition for each volume that it reads.
        request = {"prefix": "state/name/{SMI}/SMITH", "partitionCount": 256}
        self.assertEqual(len(self.client._call_record_method("Scan", request)["partitionTokens"]), 1)


if __name__ == "__main__":
    unittest.main()
