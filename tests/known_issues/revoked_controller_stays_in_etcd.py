"""A running controller is revoked, and the others reload. Its etcd member must stop receiving the map."""

import os
import shutil
import signal
import time

from conflicting_recovery_fences_kept_site import CONTROLLERS, OPTIONS, make_controller_command, run_command
from lab_fixture import BINARY_DIRECTORY, Lab, run_script

REVOKED = "south-c2"


def check_member() -> bool:
    with Lab(OPTIONS) as lab:
        # The command writes a replacement's key, which the revoked machine does not get.
        credentials = {path: path.read_bytes() for path in (lab.directory / REVOKED).glob("*.pem")}
        arguments = ["certificate", "revoke", REVOKED, "--directory", lab.directory]
        run_command([BINARY_DIRECTORY / "twinstore", *arguments]).check_returncode()
        for path, content in credentials.items():
            path.write_bytes(content)
        for name in {*lab.nodes, *CONTROLLERS} - {REVOKED}:
            shutil.copy(lab.directory / "ca/crl.pem", lab.directory / name)
            os.kill(lab.get_process_id(name), signal.SIGHUP)
        time.sleep(20)
        assert "CONTROLLERS_DOWN" in lab.describe_health(), "the revocation took no effect"
        members = run_command(make_controller_command(lab, REVOKED, "list")).stdout
        print(members)
        return any(REVOKED in line and " follower " in line for line in members.splitlines())


run_script(check_member)
