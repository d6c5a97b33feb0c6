# ruff: noqa: ANN001, ANN201
"""R16: `undo` reads only the newest restorable period, so it reverts half of a job and exits 0.

The job's two transactions are both in the backup, before and after a feed expiry. --control keeps `follow` running.
A result with another exit code than 0 passes, since it tells the operator that the undo is incomplete.
"""

import os
import time

from backup_lab import Add, Lab, Put, TwinstoreError, describe_result, run_main

KEY = "north/ledger/office17"


def is_expired(lab, token):
    try:
        lab.client.read_changes("", token)
    except TwinstoreError as error:
        return error.code == "aborted"
    return False


def run_scenario(is_control):
    options = "--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 2 --log-retention-mib 16"
    with Lab(*options.split()) as lab:
        lab.client.commit([Put(KEY, 100)])
        follower = lab.start_follower()
        lab.wait_until_restorable()
        lab.wait_until_restorable(lab.client.commit([Add(KEY, 1000)], transaction_id="renewal-1").version)
        if not is_control:
            follower.kill()
            follower.wait()
            token = lab.client.read_changes("").next_token
            for _ in range(150):
                lab.client.commit([Put("south/photo", os.urandom(4 << 20))])
                time.sleep(0.1)
                if is_expired(lab, token):
                    break
            else:
                raise RuntimeError("the feed position did not expire")
            lab.start_follower()
            lab.wait_until_restorable(lab.client.commit([Put("south/photo", "")]).version)
        lab.wait_until_restorable(lab.client.commit([Add(KEY, 2000)], transaction_id="renewal-2").version)
        print("list:", describe_result(lab.run_repository_command("list")))
        print("history:", describe_result(lab.run_repository_command("history", KEY)))
        result = lab.run_repository_command("undo", "renewal-")
        print("undo:", describe_result(result))
        actual = lab.get_value(KEY)
        print(f"{KEY} after exit code 0: expected 100, actual {actual}")
        return actual == 100 or result.returncode != 0


run_main(run_scenario)
