# ruff: noqa: ANN001, ANN201, ANN202
"""K13, K3: register_vehicle.py says "Nothing was saved." about a registration and fee that are saved.

The office's network fails after the commit is sent. The example says "Run the same command again", and the clerk does
so while the network is still down. With --control the network is back for the second run.
"""

import subprocess
import sys

from client_harness import IS_CONTROL, ROOT, TcpProxy, run_check, start_lab
from twinstore import Client, ClientConfig

LEDGER_KEY = "north/ledger/office17"


def check_advice():
    with start_lab() as lab:
        observer = Client(ClientConfig.read_file(lab.config_path))
        is_healed = False

        def is_network_up(_is_reply, _chunk):
            return is_healed or observer.get([LEDGER_KEY])[0].version == 0

        sites = {
            site: [TcpProxy(url, is_network_up).url for url in urls]
            for site, urls in lab.read_config()["sites"].items()
        }
        command = [sys.executable, "-B", ROOT / "clients/python/register_vehicle.py"]
        command += ["--config", lab.write_config("office.json", sites=sites), "north", "office17", "VIN1", "7ABC123"]
        first = subprocess.run(command, capture_output=True, text=True)
        if "Run the same command again" not in first.stderr:
            raise RuntimeError(f"the first run did not report an unknown outcome: {first}")
        is_healed = IS_CONTROL
        second = subprocess.run(command, capture_output=True, text=True)
        balance = observer.get([LEDGER_KEY])[0].value
    print(f"first run: {first.stderr}second run: {second.stdout}{second.stderr}ledger: {balance}")
    return balance == 4500 and "Nothing was saved." in second.stderr


run_check(check_advice)
