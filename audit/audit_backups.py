"""The continuous backup: restores of single moments, which are recorded in the history, and the undo of a job."""

import json
import random
import subprocess
import time
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from audit_contract import COMMITTED, call_method, make_commit
from audit_history import OK, RESTORE, Call, Json, Recorder, get_time, group_transactions, read_history
from audit_lab import HEALTH_TIMEOUT_S, Lab, run_command
from audit_transfers import Values, commit_values, expect_values, restore_backups, run_across_fault

MOMENT_COUNT = 4
JOB_KEY_COUNT = 600


def list_periods(cli_binary: Path, location: Path, key_path: Path) -> list[range]:
    """Returns the restorable versions."""
    output = run_command(cli_binary, "backup", "list", location, "--key-file", key_path, "--json")
    periods = [json.loads(line) for line in output.splitlines() if line.startswith("{")]
    return [range(int(period["firstVersion"]), int(period["lastVersion"]) + 1) for period in periods]


def record_restores(lab_binary: Path, location: Path, key_path: Path, recorder: Recorder) -> None:
    """Restores random moments and the newest one into a new lab, and records the records of each."""
    cli_binary, history = lab_binary.with_name("twinstore"), read_history(recorder.path)
    run_command(cli_binary, "backup", "verify", location, "--key-file", key_path)
    if len(periods := list_periods(cli_binary, location, key_path)) != 1:
        raise RuntimeError(f"the restorable periods are {periods}; expected one")
    versions = [entry.version for entry in group_transactions(history).values() if entry.is_committed]
    versions = random.sample([version for version in versions if version - 1 in periods[0][:-1]], MOMENT_COUNT - 1)
    # Half of the moments lie just before a commit.
    moments = [*(version - index % 2 for index, version in enumerate(versions)), periods[0][-1]]
    options = ("--key-file", key_path, "--existing", "replace", "--work-directory", location.parent)
    arguments = [(location, *options, "--at", str(moment)) for moment in moments]
    for moment, records in zip(moments, restore_backups(lab_binary, location.parent, arguments), strict=True):
        response = {"records": [record for record in records if "/audit/" in record["key"]]}
        url, now = history.calls[0].url, get_time()
        recorder.append_entry(Call(uuid.uuid4().hex, RESTORE, url, {"at": moment}, now, now, OK, response))


@contextmanager
def follow_cluster(lab: Lab, location: Path, key_path: Path) -> Iterator[None]:
    """Runs `backup follow` during the block, and then kills it."""
    command: list[str | Path] = [lab.cli_binary, "backup", "follow", location, "--key-file", key_path]
    # A new base about every 15 s, so that some are copied during a fault.
    command += ["--base-interval-days", "0.0002", "--config", lab.directory / "client.json"]
    with location.with_name("follow.log").open("a") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            yield
            if process.poll() is not None:
                raise RuntimeError(f"backup follow exited with {process.returncode}; see {log.name}")
        finally:
            process.kill()


def wait_until_restorable(lab: Lab, location: Path, key_path: Path) -> None:
    """Waits until the backup has every transaction that has been acknowledged."""
    version = max(entry.version for entry in lab.list_transactions() if entry.is_committed)
    deadline = get_time() + HEALTH_TIMEOUT_S
    while get_time() < deadline:
        time.sleep(1)
        # `backup list` fails until the first base is finished.
        with suppress(RuntimeError):
            if list_periods(lab.cli_binary, location, key_path)[-1].stop > version:
                return
    raise TimeoutError(f"the backup did not reach version {version} within {HEALTH_TIMEOUT_S} s")


def undo_job(lab: Lab, location: Path, key_path: Path) -> None:
    """A job puts, deletes and adds; other transactions follow; the undo runs repeatedly while South loses power."""
    prefix = "state/job/"
    keys = [f"{prefix}{index}" for index in range(JOB_KEY_COUNT)]
    values: Values = {key: {"integer": str(index)} for index, key in enumerate(keys)}
    commit_values(lab, values, [])
    operations: list[Json] = [{"put": {"text": "job"}}, {"delete": {}}, {"add": {"delta": "1000"}}]
    job = [{"key": key, **operations[index % 3]} for index, key in enumerate([*keys, prefix + "new"])]
    later = [{"key": keys[0], "put": {"text": "later"}}, {"key": keys[2], "add": {"delta": "5"}}]
    for request in (make_commit(*job, transaction_id="job-1"), make_commit(*later)):
        if (response := call_method(lab.cluster, "Commit", request, lab.cluster.token)).get("outcome") != COMMITTED:
            raise RuntimeError(f"commit {request['transactionId']} got {response}; expected {COMMITTED}")
    command = ("backup", "undo", location, "job-", "--key-file", key_path, "--work-directory", location.parent)
    run_across_fault(lab, "power-loss", "site:south", lambda: lab.run_cli_command(*command, expected_code=2))
    expect_values(lab, prefix, values | {keys[0]: {"text": "later"}, keys[2]: {"integer": "7"}}, "the undo")


def follow_under_faults(lab: Lab) -> None:
    """A continuous backup runs, and is killed, while sites and everything fail; moments of it are restored."""
    location, key_path = lab.directory.with_name("backup"), lab.directory.with_name("backup.key")
    run_command(lab.cli_binary, "backup", "create-key", key_path)
    with follow_cluster(lab, location, key_path):
        wait_until_restorable(lab, location, key_path)
        lab.apply_fault("power-loss", "site:north", 4)
    with follow_cluster(lab, location, key_path):
        lab.wait_until_healthy()
        with lab.allow_outage("blackout"):
            lab.apply_fault("power-loss", "all", 1)
        lab.wait_until_healthy()
        undo_job(lab, location, key_path)
        lab.destroy_site("north")
        wait_until_restorable(lab, location, key_path)
    record_restores(lab.binary, location, key_path, lab.cluster.recorder)
