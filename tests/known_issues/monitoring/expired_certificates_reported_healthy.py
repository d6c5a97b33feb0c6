# ruff: noqa: ANN001, ANN201
"""M17, M6: the webhook must not stay at `ok` while no client can connect, because the nodes' certificates have expired.

The nodes reload certificates that the lab's CA issued for LIFETIME_SECONDS, which stand for the end of the 730 days.
--control issues them for one year.
"""

import datetime
import os
import signal
import subprocess
import time

from monitoring_lab import Lab, get_codes, require_until, run_main

LIFETIME_SECONDS = 12


def reissue_certificate(lab, name, expiry_time):
    """Signs the subject, key and extensions of the certificate of `name` again, valid until `expiry_time`."""
    directory = lab.directory / name
    authority = lab.directory / "ca"
    work_directory = lab.root / f"issue-{name}"
    work_directory.mkdir()
    (work_directory / "index").touch()
    (work_directory / "config").write_text(
        "[ca]\ndefault_ca=lab\n[lab]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\ndefault_md=sha256\n"
        "copy_extensions=copyall\npolicy=names\n[names]\ncommonName=supplied\nuserId=supplied\n"
    )
    for command in (
        f"x509 -x509toreq -copy_extensions copyall -in {directory}/certificate.pem -key {directory}/key.pem -out "
        "request",
        f"ca -batch -notext -preserveDN -config config -cert {authority}/ca.pem -keyfile "
        f"{next(authority.glob('*key*'))} "
        f"-in request -enddate {expiry_time:%y%m%d%H%M%SZ} -out {directory}/certificate.pem",
    ):
        subprocess.run(["openssl", *command.split()], cwd=work_directory, check=True, capture_output=True)
    os.kill(lab.get_process_id(name), signal.SIGHUP)
    require_until(lambda: "reloaded" in (directory / "log").read_text(), 5, f"the reload of {name}")


def check_expiry_is_reported(is_control):
    with Lab("--volumes 2 --disks-per-node 1 --disk-mode modelled") as lab:
        webhook = lab.start_alert()
        lifetime = datetime.timedelta(days=365) if is_control else datetime.timedelta(seconds=LIFETIME_SECONDS)
        expiry_time = datetime.datetime.now(datetime.UTC) + lifetime
        for node in lab.wait_until_healthy()["nodes"]:
            reissue_certificate(lab, node["name"], expiry_time)
        time.sleep(LIFETIME_SECONDS + 30)
        result = lab.run_command("put north/key value --timeout 3")
        print("expected: a new client can commit, or the webhook gets a health code")
        print(
            f"actual:   put exits with {result.returncode} ({result.stdout.strip()[-70:]}); "
            f"posts: {[(post['health'], get_codes(post)) for post in webhook.posts]}"
        )
        return result.returncode == 0 or bool(get_codes(webhook.posts[-1]))


run_main(check_expiry_is_reported)
