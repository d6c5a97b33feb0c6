"""The witness's certificate expires in one day. Status must name the witness in a finding."""

import os
import signal
import subprocess

from lab_fixture import BINARY_DIRECTORY, Lab, poll_until, run_script


def check_findings() -> bool:
    with Lab("--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 1") as lab:
        arguments = ["certificate", "renew", "witness", "--days", "1", "--directory", lab.directory]
        subprocess.run([BINARY_DIRECTORY / "twinstore", *arguments], check=True)
        os.kill(lab.get_process_id("witness"), signal.SIGHUP)
        return not poll_until(lambda: "witness" in str(lab.get_status().get("findings")), 20)


run_script(check_findings)
