# ruff: noqa: ANN001, ANN201, ANN202
"""R8, B1: a node that was paused during a restore acknowledges resends whose writes the restore has reverted.

The resends are sent after `restore` has exited 0. --control resumes the node 3 s before they are sent.
"""

import http.client
import json
import ssl
import time

from backup_lab import Add, Lab, Put, describe_result, run_main, wait_until

TRANSACTION_COUNT = 12


def run_scenario(is_control):
    with Lab(*"--nodes-per-site 3 --disk-groups 3 --volumes 4".split()) as lab:  # noqa: SIM905
        keys = [f"south/ledger/office{index}" for index in range(TRANSACTION_COUNT)]
        lab.client.commit([Put(key, 100) for key in keys])
        lab.run_cli("backup", "create", lab.directory / "monday", check=True)
        for key in keys:
            lab.client.commit([Add(key, 7)], transaction_id=f"payment-{key}")

        config = json.loads(lab.config_path.read_text())
        context = ssl.create_default_context(cafile=lab.lab_directory / config["ca_file"])
        address = config["sites"]["north"][0].removeprefix("https://")
        connections = [http.client.HTTPSConnection(address, context=context, timeout=30) for _ in keys]

        def send_request(connection, method, request):
            headers = {"Authorization": f"Bearer {config['token']}", "Content-Type": "application/json"}
            connection.request("POST", f"/twinstore.v1.RecordService/{method}", json.dumps(request), headers)

        for connection in connections:
            send_request(connection, "Get", {"keys": keys[:1]})
            connection.getresponse().read()

        lab.run_lab_command("fault", "pause", "node:north-01")
        wait_until(lambda: lab.get_status()["nodes"][0]["state"] != "COMPONENT_STATE_UP", "north-01 is down")
        result = lab.run_cli("backup", "restore", lab.directory / "monday", "--existing", "replace", check=True)
        print("restore:", describe_result(result))
        if is_control:
            lab.run_lab_command("fault", "resume", "node:north-01")
            time.sleep(3)
        for key, connection in zip(keys, connections, strict=False):
            mutations = [{"key": key, "add": {"delta": "7"}}]
            send_request(connection, "Commit", {"transactionId": f"payment-{key}", "mutations": mutations})
        lab.run_lab_command("fault", "resume", "node:north-01")

        replies = [json.loads(connection.getresponse().read()) for connection in connections]
        print("replies:", [reply.get("outcome") or reply["code"] for reply in replies])
        values = [
            lab.get_value(key)
            for key, reply in zip(keys, replies, strict=False)
            if reply.get("outcome") == "OUTCOME_COMMITTED"
        ]
        print(f"ledgers of the acknowledged resends: expected all 107, actual {values}")
        return all(value == 107 for value in values)


run_main(run_scenario)
