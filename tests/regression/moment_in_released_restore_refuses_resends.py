"""R8: restoring a moment during a restore that 0.2.0 ran on another prefix gets that prefix's resends refused.

That restore changes no record, so its end_version precedes its import of outcomes.
--control restores only a moment after the end of that restore.
"""

import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab_fixture import BINARY_DIRECTORY, IS_CONTROL, Lab, make_add, make_commit, make_put, run_script

# The programs of 0.2.0.
RELEASED_BINARY_DIRECTORY = Path(os.environ["TWINSTORE_RELEASED_BIN"])

LAB_OPTIONS = "--nodes-per-site 2 --disk-groups 2 --copies-per-site 1 --volumes 2"


class UpgradedLab(Lab):
    binary_directory = RELEASED_BINARY_DIRECTORY

    def run_lab_command(self, *arguments: str) -> None:
        command = [self.binary_directory / "twinstore-lab", *arguments, "--dir", self.directory]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, timeout=120)

    def make_cli_command(self, *arguments: object) -> list[object]:
        return [self.binary_directory / "twinstore", *super().make_cli_command(*arguments)[1:]]


def check_resends() -> bool:
    request = make_commit(make_add("north/imported/balance", 50))
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor() as executor:
        with UpgradedLab(LAB_OPTIONS) as source:
            source.require_reply("north-01", "Commit", request)
            source.require_command("backup", "create", f"{directory}/imported", "north/imported/")
        with UpgradedLab(LAB_OPTIONS) as lab:
            lab.commit_mutations(make_put("north/imported/balance", 50))
            lab.start_continuous_backup()
            versions = []
            restore = executor.submit(lab.require_command, "backup", "restore", f"{directory}/imported")
            while not restore.done():
                versions.append(int(lab.commit_mutations(make_add("north/local/a", 1))["version"]))
            restore.result()
            time.sleep(1)
            versions.append(int(lab.commit_mutations(make_add("north/local/a", 1))["version"]))
            lab.wait_until_restorable(int(lab.commit_mutations(make_add("north/local/a", 1))["version"]))
            lab._processes[0].terminate()
            lab.run_lab_command("down")
            lab.binary_directory = BINARY_DIRECTORY
            lab.run_lab_command("up")
            moments = list(enumerate(versions))[:: -1 - len(versions) // 12]
            for index, version in moments[:1] if IS_CONTROL else moments:
                arguments = (*lab._backup_arguments, "--at", version, "north/local/", "--existing", "replace")
                lab.require_command("backup", "restore", *arguments)
                assert lab.get_value("north/local/a") == index + 1
                reply = lab.send_request("north-01", "Commit", request)
                if reply.code != "ok" or lab.get_value("north/imported/balance") != 50:
                    print(f"moment {index + 1} of {len(versions)}: {reply}")
                    return True
            print("every resend returned its outcome")
            return False


run_script(check_resends)
