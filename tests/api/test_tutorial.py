"""docs/tutorial.md and its application, on a lab cluster."""

import dataclasses
import json
import re
import sys
import unittest
from unittest import mock

import registry
from lab_test_case import REPOSITORY, LabTestCase
from twinstore import Client, ClientConfig, Transaction

TUTORIAL = (REPOSITORY / "docs/tutorial.md").read_text()


def list_blocks(language: str) -> list[str]:
    return re.findall(rf"^```{language}\n(.*?)^```", TUTORIAL, re.MULTILINE | re.DOTALL)


class ExcerptTest(unittest.TestCase):
    def test_excerpts_are_from_the_application(self) -> None:
        source = " ".join((REPOSITORY / "clients/python/registry.py").read_text().split())
        self.assertTrue(list_blocks("python"))
        for block in list_blocks("python"):
            self.assertIn(" ".join(block.split()), source)


class TutorialTest(LabTestCase):
    def test_commands_print_what_the_page_shows(self) -> None:
        script = f"exec 2>&1; export PYTHONPATH={REPOSITORY}/clients/python\n" + "".join(list_blocks("sh"))
        self.assertEqual(self.run_program("bash", "-ec", script), "".join(list_blocks("text")))

        # North is now down.
        client = self.enterContext(Client(ClientConfig.read_file(self.config_path), timeout=60))
        vehicles = {record.key[14:]: json.loads(record.value) for record in client.scan("state/vehicle/")}
        plates = {record.key[12:]: record.value for record in client.scan("state/plate/") if record.value}
        self.assertEqual((len(vehicles), plates), (2001, {vehicle["plate"]: vin for vin, vehicle in vehicles.items()}))
        self.assertEqual([record.value for record in client.scan("north/stock/")], ["A010099"])
        self.assertEqual(client.get(["north/{c1042}/photo"])[0].value, (self.directory / "photo.jpg").read_bytes())

        counter = registry.Counter(client, "north", "office17", 1)
        counter.issue_license("r6", "north/c5", 2027, bytes(300_000))
        counter.transfer_title("r7", "VIN1", "north/c5")
        self.assertEqual([record.key for record in client.scan("north/{c5}/vehicle/")], ["north/{c5}/vehicle/VIN1"])
        self.assertEqual(list(client.scan("south/{c3001}/")), [])
        check_no_hold = registry.check_no_hold

        def add_hold_after_the_check(transaction: Transaction, customer: str) -> None:
            check_no_hold(transaction, customer)
            dataclasses.replace(counter, site="south").add_hold(customer, "case8", "concurrent")

        with (
            mock.patch.object(registry, "check_no_hold", add_hold_after_the_check),
            self.assertRaisesRegex(registry.RefusalError, "concurrent"),
        ):
            counter.renew_license("r8", "north/c5")
        self.assertEqual(client.get(["north/{c5}/license"])[0].value, 2032)

        refused_path = self.config_path.with_name("refused.json")
        refused_path.write_text(json.dumps(json.loads(self.config_path.read_text()) | {"token": "wrong"}))
        command = [sys.executable, registry.__file__, "--config", refused_path, "register", "r4", "north/c2077", "VIN1"]
        self.assertIn("an earlier one may have been saved", self.run_program(*command, exit_code=1))


if __name__ == "__main__":
    unittest.main()
