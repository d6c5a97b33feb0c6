# ruff: noqa: ANN001, ANN201
"""After `controller recover`, a site that had been evicted serves its outdated copies, and reports no loss.

South loses power, and North acknowledges a write alone. North and the witness are then lost, and South returns.
The operator runs `controller recover` with the lost side powered off, and declares no disk lost. A read must
return the latest acknowledged value, or fail.

--control: South loses power only after the write.
"""

import time

from operations_lab import Lab, Put, TwinstoreError, run_main

KEY = "north/license"


def check_read(is_control):
    with Lab("--nodes-per-site 2 --disk-groups 2 --volumes 4") as lab:
        with lab.create_client(timeout=20) as client:
            client.commit([Put(KEY, "valid")])
            time.sleep(1)
            if not is_control:
                lab.inject_fault("power-loss", "site:south")
            print(f"acknowledged: {client.commit([Put(KEY, 'revoked')])}")
        time.sleep(1)
        lab.inject_fault("power-loss", "all")
        lab.inject_fault("start", "site:south")
        time.sleep(4)
        for name in ("south-c1", "south-c2"):
            evidence, is_accepted = lab.confirm_command(f"controller recover --config {lab.get_config_path(name)}")
            if is_accepted:
                break
        print(evidence)
        print("expected: 'revoked', or an error")
        try:
            with lab.create_client(timeout=20) as client:
                value = client.get([KEY])[0].value
        except TwinstoreError as error:
            print(f"actual: {error}")
            return True
        codes = [finding["code"] for finding in lab.get_status().get("findings", [])]
        print(f"actual: {value!r}; findings: {codes}")
        return value == "revoked"


run_main(check_read)
