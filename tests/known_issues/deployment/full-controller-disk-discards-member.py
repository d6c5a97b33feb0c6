# ruff: noqa: ANN001, ANN201, ANN202
"""A controller whose disk is full discards its intact etcd data. The quorum does not return when the faults end.

The data directories of north-c1 and south-c1 are full for a while, and the witness restarts meanwhile. Then the space
is freed, and all five controllers run. A controller that exits is restarted after 1 s, as by its systemd unit.

--control: north-c1 and south-c1 are killed instead of running out of space.
"""

import contextlib
import subprocess
import time

from namespace_cluster import NamespaceCluster, enter_namespaces
from operations_lab import SetupError, run_main, wait_until

FAULTY_CONTROLLERS = ("north-c1", "south-c1")


def fill_file_system(path):
    with contextlib.suppress(OSError), path.open("wb", buffering=0) as filler:
        while True:
            filler.write(bytes(1 << 20))


def check_quorum(is_control):
    with NamespaceCluster({}) as cluster, contextlib.ExitStack() as mounts:
        data_directories = [cluster.directory / name / "etcd" for name in FAULTY_CONTROLLERS]
        for directory in data_directories:
            directory.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", directory], check=True)
            mounts.callback(subprocess.run, ["umount", "--lazy", directory])
        cluster.start_processes()
        cluster.wait_until_healthy()
        exit_codes = []

        def restart_exited_controllers():
            for name in FAULTY_CONTROLLERS:
                if cluster.processes[name].poll() is not None:
                    exit_codes.append(cluster.processes[name].returncode)
                    cluster.start_processes(name)

        def grow_map_until_full():
            for _ in range(20):
                cluster.run_command(f"token create t{time.monotonic_ns()} --role reader")
            logs = [(cluster.directory / name / "etcd.log").read_text() for name in FAULTY_CONTROLLERS]
            return all("no space left" in log for log in logs)

        if is_control:
            cluster.kill_processes(*FAULTY_CONTROLLERS)
            time.sleep(8)
        else:
            for directory in data_directories:
                fill_file_system(directory / "filler")
            if not wait_until(grow_map_until_full, 60):
                raise SetupError("etcd did not run out of space within 60 s")
            wait_until(restart_exited_controllers, 8, interval_seconds=1)
        cluster.kill_processes("witness")
        cluster.start_processes("witness")
        time.sleep(2)
        for directory in data_directories:
            (directory / "filler").unlink(missing_ok=True)
        list_command = f"controller list --config {cluster.get_config_path('south-c2')}"

        def has_quorum():
            restart_exited_controllers()
            return cluster.run_command(list_command).returncode == 0

        is_restored = wait_until(has_quorum, 60, interval_seconds=1)
        print(f"expected: a quorum within 60 s of the last fault\nactual, after controller exit codes {exit_codes}:")
        print(cluster.run_command(list_command).stdout)
        return bool(is_restored)


enter_namespaces()
run_main(check_quorum)
