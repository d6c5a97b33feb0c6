# ruff: noqa: ANN001, ANN201, ANN202
"""A controller refuses a mismatched certificate at SIGHUP, but its etcd member uses that file all the same.

After `certificate renew`, the operator copies another controller's certificate.pem to the witness and reloads it.
The witness logs that it keeps the previous certificate. An ordinary restart of another controller must then still
end in HEALTH_OK.

--control: the witness gets its own renewed certificate.
"""

import os
import shutil
import signal
import time

from operations_lab import Lab, SetupError, run_main, wait_until


def check_reload(is_control):
    with Lab("--nodes-per-site 2 --disk-groups 2 --volumes 4") as lab:
        list_command = f"controller list --config {lab.get_config_path('witness')}"

        def is_witness_leader():
            rows = lab.run_command(list_command).stdout.splitlines()
            return any(row.split()[:3] == ["witness", "witness", "leader"] for row in rows)

        if not wait_until(is_witness_leader, 30):
            raise SetupError("the witness did not become the etcd leader within 30 s")
        lab.run_command(f"certificate renew witness --directory {lab.directory}", 0)
        if not is_control:
            shutil.copy(lab.directory / "south-c2/certificate.pem", lab.directory / "witness/certificate.pem")
        os.kill(lab.get_process_id("witness"), signal.SIGHUP)
        time.sleep(2)
        print([line for line in (lab.directory / "witness/log").read_text().splitlines() if "certificate" in line][-1])
        print(f"after the reload: {lab.get_status().get('health')}")

        lab.inject_fault("kill", "controller:south-c1")
        lab.inject_fault("start", "controller:south-c1")
        time.sleep(2)
        is_healthy = wait_until(lab.is_healthy, 60)
        print(lab.run_command(list_command).stdout)
        rejection_count = (lab.directory / "witness/etcd.log").read_text().count("private key does not match")
        print("expected: the witness keeps its previous certificate, and HEALTH_OK returns within 60 s")
        print(f"actual: HEALTH_OK is {bool(is_healthy)}; the witness's etcd logged {rejection_count} key mismatches")
        return is_healthy


run_main(check_reload)
