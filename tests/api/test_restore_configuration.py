"""What `backup restore --with-configuration` omits."""

import unittest

from backup_test_case import BackupTestCase


class RestoredConfigurationTest(BackupTestCase):
    # A topology file allows this duration, and `settings set` does not.
    lab_options = f"{BackupTestCase.lab_options} --extra-topology timing.lease_duration_ms=12000"

    def test_only_a_refused_timing_and_the_tokens_of_unrestored_keys_are_omitted(self) -> None:
        self.run_command("settings set storage.outcome_retention_h=720")
        prefixes = {"northern": "--prefix north/", "southern": "--prefix south/", "central": ""}
        prefixes["bilateral"] = "--prefix north/ --prefix south/"
        for name, options in prefixes.items():
            self.run_command(f"token create {name} --role writer {options}")
        self.run_backup("create snapshot")
        self.lab_options = BackupTestCase.lab_options
        config = f"--config {self.start_other_cluster()}"

        for prefix, expected_names in (
            ("north/", {"northern"}),
            ("south/", {"northern", "southern", "bilateral"}),
            ("state/", set(prefixes)),
        ):
            command = f"twinstore backup restore snapshot {prefix} --with-configuration --key-file key {config} 2>&1"
            output = self.run_program("sh", "-c", command)
            self.assertRegex(output, r"timing.lease_duration_ms stays \d+; the backup has 12000")
            tokens = self.run_command(f"token list {config}")
            for name in prefixes:
                self.assertEqual(name in tokens, name in expected_names, (prefix, name))
                self.assertEqual(f"token {name} is not restored" in output, name not in expected_names, (prefix, name))
        self.assertRegex(self.run_command(f"settings show {config}"), r"outcome_retention_h +720")


if __name__ == "__main__":
    unittest.main()
