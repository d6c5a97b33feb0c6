"""A restore of a --start/--end range must not wait for an unavailable volume of another keyspace."""

from lab_fixture import IS_CONTROL, Lab, describe_process, get_disk_names, make_put, run_script, wait_until

OPTIONS = "--nodes-per-site 3 --disks-per-node 2 --disk-groups 3 --copies-per-site 1 --disk-mode modelled --volumes 1"


def check_restore() -> bool:
    with Lab(OPTIONS) as lab:
        lab.require_command("keyspace", "add", "archive", "--volumes", "1")
        lab.commit_mutations(make_put("archive/a", "good"))
        failed_disks = get_disk_names(lab.list_volumes("archive")[0])
        keyspace = next(
            name for name in ("north", "south", "state") if not get_disk_names(lab.list_volumes(name)[0]) & failed_disks
        )
        key = f"{keyspace}/a"
        lab.commit_mutations(make_put(key, "good"))
        lab.start_continuous_backup()
        version = lab.list_restorable_periods()[-1][1]
        lab.wait_until_restorable(int(lab.commit_mutations(make_put(key, "faulty"))["version"]))
        if not IS_CONTROL:
            lab.set_disk_faults(failed_disks, is_failed=True)
            wait_until(lambda: lab.send_request(None, "Get", {"keys": ["archive/a"]}).code != "ok", "archive is down")
        lab.commit_mutations(make_put(f"{keyspace}/probe", "served"))
        selection = ["--start", key, "--end", f"{keyspace}/b", "--at", version]
        print(describe_process(lab.run_backup_command("restore", *selection, "--existing", "replace")))
        return lab.get_value(key) != "good"


run_script(check_restore)
