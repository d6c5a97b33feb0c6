"""A restore into a cluster that lacks a keyspace whose records were all deleted exits with 0, and drops that
keyspace's outcomes. Once the keyspace is added, a resend applies again. --control adds the keyspace first."""

from lab_fixture import IS_CONTROL, Lab, describe_process, make_commit, make_put, run_script

LAB_OPTIONS = "--nodes-per-site 2 --disk-groups 2 --disk-mode modelled --volumes 2"
ADD_KEYSPACE = ("keyspace", "add", "queue", "--volumes", 2)


def check_resends() -> bool:
    with Lab(LAB_OPTIONS) as source, Lab(LAB_OPTIONS) as target:
        source.require_command(*ADD_KEYSPACE)
        source.commit_mutations(make_put("north/name", "saved"))
        requests = {
            "queue/refund-1": make_commit(make_put("queue/refund-1", "pay")),
            "queue/refund-2": make_commit(make_put("queue/refund-2", "pay")) | {"outcomeKey": "north/ledger"},
        }
        versions = {key: source.require_reply(None, "Commit", request)["version"] for key, request in requests.items()}
        # A consumer handles and deletes the entries.
        source.commit_mutations(*({"key": key, "delete": {}} for key in requests))
        location = source.root_directory / "backup"
        source.require_command("backup", "create", location)

        if IS_CONTROL:
            target.require_command(*ADD_KEYSPACE)
        restore = target.run_cli_command("backup", "restore", location)
        print("restore:", describe_process(restore))
        if not IS_CONTROL:
            target.require_command(*ADD_KEYSPACE)
        if restore.returncode != 0:
            target.require_command("backup", "restore", location)
        has_bug = False
        for key, request in requests.items():
            reply = target.require_reply(None, "Commit", request)
            value = target.get_value(key)
            print(f"{key}: original version {versions[key]}, resend {reply['version']}, value {value}")
            has_bug |= value is not None
        return has_bug


run_script(check_resends)
