"""B29: a backup with one failure domain left gets a version within an earlier, finished restore.

After that backup is restored, the resend of a commit that it includes is refused. --control takes the backup in a
healthy cluster.
"""

import time

from operations_lab import Add, Lab, Put, TwinstoreError, run_main

KEY = "north/ledger"


def check_resend(is_control: bool) -> bool:
    with Lab("--nodes-per-site 2 --disk-groups 2 --volumes 4") as lab, lab.create_client(timeout=20) as client:
        payment = client.commit([Add(KEY, 7)], transaction_id="payment")
        client.commit([Put("south/record", "good")])
        lab.run_command("backup create first", expected_exit_code=0)
        client.commit([Put("south/record", "bad")])
        lab.run_command("backup restore first --existing replace", expected_exit_code=0)
        time.sleep(3)
        if not is_control:
            lab.inject_fault("power-loss", "site:south")
            time.sleep(3)
            lab.inject_fault("fail", "group:north-g2")
            time.sleep(5)
        print(lab.run_command("backup create second north/", expected_exit_code=0).stdout)
        if not is_control:
            lab.inject_fault("heal", "all")
            lab.inject_fault("start", "all")
            lab.wait_until_healthy(90)
        lab.run_command("backup restore second --existing replace", expected_exit_code=0)
        try:
            resend = client.commit([Add(KEY, 7)], transaction_id="payment")
        except TwinstoreError as error:
            if error.code != "failed_precondition":
                raise
            print(f"resend: expected {payment}, actual {error!r}")
            return False
        print(f"resend: expected {payment}, actual {resend}")
        return resend.version == payment.version and client.get([KEY])[0].value == 7


run_main(check_resend)
