# ruff: noqa: ANN001, ANN201
"""R1, A16: `keyspace add` makes a running `backup create` fail, and its progress is lost.

The backup is stopped for 12 s, as a busy cluster may delay it. --control adds no keyspace.
"""

import signal
import time

from backup_lab import Lab, Put, run_main, wait_until


def run_scenario(is_control):
    with Lab() as lab:
        for batch_index in range(30):
            lab.client.commit([Put(f"north/photo/{batch_index}-{index}", "x" * 50_000) for index in range(60)])
        directory, log_path = lab.directory / "monday", lab.directory / "create.log"
        create = lab.start_cli("backup", "create", directory, "--partitions", "1", log_path=log_path)
        wait_until(lambda: any(directory.glob("chunk-000-00000000*")), "the first chunk exists", interval_seconds=0.001)
        create.send_signal(signal.SIGSTOP)
        if not is_control:
            lab.run_cli("keyspace", "add", "scratch", "--volumes", "2", check=True)
        time.sleep(12)
        create.send_signal(signal.SIGCONT)
        exit_code = create.wait(90)
        print(log_path.read_text().strip())
        print(f"exit code of backup create: expected 0, actual {exit_code}")
        return exit_code == 0


run_main(run_scenario)
