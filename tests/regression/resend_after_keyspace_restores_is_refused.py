"""A backup is restored keyspace by keyspace into a new cluster, which adds the second after the first restore.

All writes of the transaction are then in effect, so its resend must get the original reply. With --control, the
keyspace is added before the first restore.
"""

import tempfile
from pathlib import Path

from lab_fixture import IS_CONTROL, Lab, describe_process, make_add, make_commit, run_script


def check_resends() -> bool:
    requests = [make_commit(make_add(f"north/c{index}", 1), make_add(f"extra/c{index}", 1)) for index in range(2)]
    requests[1]["outcomeKey"] = "north/c1"
    with tempfile.TemporaryDirectory() as directory:
        location = Path(directory) / "backup"
        with Lab() as lab:
            lab.require_command("keyspace", "add", "extra", "--volumes", 2)
            versions = [lab.require_reply(None, "Commit", request)["version"] for request in requests]
            lab.require_command("backup", "create", location)
        with Lab() as lab:
            if IS_CONTROL:
                lab.require_command("keyspace", "add", "extra", "--volumes", 2)
            lab.require_command("backup", "restore", location, "north/")
            if not IS_CONTROL:
                lab.require_command("keyspace", "add", "extra", "--volumes", 2)
            has_bug = False
            for selection in (["extra/"], ["--existing", "replace"]):
                print(selection, describe_process(lab.run_cli_command("backup", "restore", location, *selection))[:90])
                replies = [lab.send_request(None, "Commit", request) for request in requests]
                values = [lab.get_value(f"{name}/c{index}") for name in ("north", "extra") for index in range(2)]
                print(*replies, values, sep="\n")
                has_bug |= [reply.body.get("version") for reply in replies] != versions
            return has_bug


run_script(check_resends)
