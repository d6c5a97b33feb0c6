"""Two commits under one name, each with about 10 MB of results, make a restore fail at every run, and all of its
keyspaces stay blocked. --control uses keys of 200 bytes."""

from lab_fixture import IS_CONTROL, Lab, describe_process, make_commit, make_put, run_script

LAB_OPTIONS = "--nodes-per-site 2 --disk-groups 2 --disk-mode modelled --volumes 2"
KEY_PADDING = "k" * (190 if IS_CONTROL else 1000)


def check_restore() -> bool:
    with Lab(LAB_OPTIONS) as lab:
        lab.commit_mutations(make_put("north/name", "saved"))
        earlier, later = lab.root_directory / "earlier", lab.root_directory / "later"
        lab.require_command("backup", "create", earlier)
        adds = [{"key": f"north/{n:05}{KEY_PADDING}", "add": {"delta": "1", "returnValue": True}} for n in range(9900)]
        request = make_commit(*adds) | {"outcomeKey": "north/job"}
        lab.require_reply(None, "Commit", request, timeout_ms=30000, retry_s=60)
        lab.require_command("backup", "create", later)
        lab.require_command("backup", "restore", earlier, "--existing", "replace")
        # The restore has reverted it, so the resend runs again.
        lab.require_reply(None, "Commit", request, timeout_ms=30000, retry_s=60)
        for _ in range(3):
            restore = lab.run_cli_command("backup", "restore", later, "--existing", "replace")
            print("restore:", describe_process(restore)[:300])
            if restore.returncode == 0:
                return False
        print("a commit in another keyspace:", lab.send_request(None, "Commit", make_commit(make_put("south/a", 1))))
        return True


run_script(check_restore)
