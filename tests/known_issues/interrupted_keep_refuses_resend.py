"""An interrupted and continued `restore --existing keep` leaves resends refused that one run lets run again.
--control does not interrupt it."""

import subprocess

from lab_fixture import IS_CONTROL, Lab, describe_process, make_commit, make_put, run_script, wait_until

LAB_OPTIONS = "--nodes-per-site 2 --disk-groups 2 --disk-mode modelled --volumes 2 --link-rtt-ms 20"


def check_resend() -> bool:
    with Lab(LAB_OPTIONS) as lab:
        lab.commit_mutations(make_put("north/permit", "valid"))
        location = lab.root_directory / "backup"
        lab.require_command("backup", "create", location)
        request = make_commit({"key": "north/permit", "delete": {}}) | {"outcomeKey": "north/permit"}
        lab.require_reply(None, "Commit", request)
        arguments = ("backup", "restore", location, "north/", "--existing", "keep")
        if not IS_CONTROL:
            run = lab.start_process(*lab.make_cli_command(*arguments), stderr=subprocess.DEVNULL)
            wait_until(lambda: lab.get_value("north/permit"), "the record is restored", 60, 0.002)
            run.terminate()
            print("interrupted run: exit", run.wait())
        restore = lab.run_cli_command(*arguments)
        print("restore:", describe_process(restore))
        if restore.returncode != 0 or lab.get_value("north/permit") != "valid":
            raise RuntimeError("the restore did not write the record")
        reply = lab.send_request(None, "Commit", request)
        print("resend of the reverted deletion:", reply)
        return reply.code != "ok" or lab.get_value("north/permit") is not None


run_script(check_resend)
