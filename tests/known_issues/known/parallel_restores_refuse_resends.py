"""R8: after concurrent restores of disjoint prefixes of one backup, resends of its transactions are refused.

There is no fault, rollback or expiry. The restores race, so the script tries several backups. With --control they run
in sequence.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from known_lab import IS_CONTROL, Lab, describe_process, make_add, make_commit, run_script

PREFIXES = [f"north/office{index}/" for index in range(6)]
MAX_BACKUP_COUNT = 8


def run_backup_command(lab: Lab, *arguments: object) -> None:
    if (process := lab.run_cli_command("backup", *arguments)).returncode != 0:
        raise RuntimeError(describe_process(process))


def count_refused_resends(lab: Lab, requests: list[dict]) -> int:
    replies = [lab.send_request("north-01", "Commit", request) for request in requests]
    refusals = [reply for reply in replies if reply.code == "failed_precondition"]
    print(f"refused resends: expected 0, actual {len(refusals)} of {len(replies)}", *refusals[:1])
    return len(refusals)


def check_resends() -> bool:
    with Lab() as source, Lab() as target, ThreadPoolExecutor(1 if IS_CONTROL else len(PREFIXES)) as executor:
        for index in range(MAX_BACKUP_COUNT):
            requests = [make_commit(make_add(f"{prefix}balance", 50)) for prefix in PREFIXES]
            for request in requests:
                source.require_reply("north-01", "Commit", request)
            backup_directory = source.root_directory / f"backup{index}"
            run_backup_command(source, "create", backup_directory)
            arguments = ("restore", "--existing", "replace", backup_directory)
            restores = []
            for prefix in PREFIXES:
                restores.append(executor.submit(run_backup_command, target, *arguments, prefix))
                time.sleep(0.015 * (index % 4))
            for restore in restores:
                restore.result()
            if count_refused_resends(target, requests):
                balances = [target.get_value(f"{prefix}balance") for prefix in PREFIXES]
                print(f"balances: expected {50 * (index + 1)}, actual {balances}; restoring the whole backup again")
                run_backup_command(target, *arguments)
                count_refused_resends(target, requests)
                return True
        return False


run_script(check_resends)
