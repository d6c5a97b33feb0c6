"""Scenarios that follow a documented operator procedure under load. Each raises RuntimeError if a step misbehaves."""

import base64
import itertools
import os
import random
import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from audit_client import Client
from audit_contract import COMMITTED, call_method, make_commit
from audit_history import OK, Json, get_time
from audit_lab import FAULT_DURATION_S, HEALTH_TIMEOUT_S, OPERATOR_DELAY_S, Lab, run_command
from audit_load import KEYSPACES
from audit_transfers import import_rows

SMALL_CAPACITY_MIB = 64
DISK_NAME_PATTERN = r"th-0\d-d0\d"
FILLER_SIZE = 512 * 1024
FILLER_CONCURRENCY = 8
# Twice what 16 small disks hold with one copy per site.
MAX_FILLER_COUNT = 2048


def set_disk_capacity(lab: Lab, capacity_mib: int) -> None:
    """Edits each node's topology, and restarts the cluster."""
    lab.has_short_logs = True
    for path in lab.directory.glob("*-0?/topology.toml"):
        text = re.sub(r"(?m)^(capacity|log_retention)_mib = .*\n", "", path.read_text())
        path.write_text(
            text.replace("[storage]\n", f"[storage]\ncapacity_mib = {capacity_mib}\nlog_retention_mib = 4\n")
        )
    lab.apply_fault("kill", "all", 0)
    lab.wait_until_healthy()


def make_filler(key: str) -> Json:
    return {"data": base64.b64encode(random.Random(key).randbytes(FILLER_SIZE)).decode()}


def write_filler(lab: Lab, key: str) -> bool:
    """Returns whether the put committed. It may only be refused with the name of a disk."""
    request = make_commit({"key": key, "put": make_filler(key)})
    response = call_method(lab.cluster, "Commit", request, lab.cluster.token, attempt_count=5)
    if response.get("code") == "resource_exhausted" and re.search(DISK_NAME_PATTERN, response["message"]):
        return False
    if response.get("outcome") != COMMITTED:
        raise RuntimeError(f"put {key}: got {response}; expected a commit, or a refusal that names a disk")
    return True


def write_fillers(lab: Lab) -> list[str]:
    """Writes until a put is refused, and returns the acknowledged keys."""
    keys: list[str] = []
    with ThreadPoolExecutor(FILLER_CONCURRENCY) as executor:
        for offset in range(0, MAX_FILLER_COUNT, FILLER_CONCURRENCY):
            batch = [f"{random.choice(KEYSPACES)}/filler/{offset + index}" for index in range(FILLER_CONCURRENCY)]
            commit_flags = list(executor.map(partial(write_filler, lab), batch))
            keys += itertools.compress(batch, commit_flags)
            if not all(commit_flags):
                return keys
    raise RuntimeError(f"{MAX_FILLER_COUNT} values of {FILLER_SIZE} bytes fit on disks of {SMALL_CAPACITY_MIB} MiB")


def verify_fillers(lab: Lab, keys: list[str], deleted_keys: list[str]) -> None:
    def verify_filler(key: str) -> None:
        response = call_method(lab.cluster, "Get", {"keys": [key]}, lab.cluster.token, attempt_count=5)
        expected_value = None if key in deleted_keys else make_filler(key)
        if [record.get("value") for record in response.get("records", [])] != [expected_value]:
            raise RuntimeError(f"Get {key}: got {str(response)[:200]}; expected {str(expected_value)[:40]}")

    with ThreadPoolExecutor(FILLER_CONCURRENCY) as executor:
        list(executor.map(verify_filler, keys))


def import_into_full_disks(lab: Lab) -> None:
    """Imports more than the disks hold. The command must stop with exit code 3 and the name of a disk."""
    keys = [f"{KEYSPACES[index % len(KEYSPACES)]}/import/{index}" for index in range(MAX_FILLER_COUNT // 4)]
    output = import_rows(lab, [(key, make_filler(key)) for key in keys], expected_code=3)
    if not re.search(DISK_NAME_PATTERN, output):
        raise RuntimeError(f"import on full disks printed {output[-300:]!r}; expected the name of a disk")


def fill_all_disks(lab: Lab) -> None:
    """Large values fill every disk until commits are refused; reads and deletions continue; the disks are enlarged."""
    with lab.allow_outage("full disks, and two restarts"):
        set_disk_capacity(lab, SMALL_CAPACITY_MIB)
        keys = write_fillers(lab)
        import_into_full_disks(lab)
        deleted_keys = keys[::10]
        request = make_commit(*({"key": key, "delete": {}} for key in deleted_keys))
        response = call_method(lab.cluster, "Commit", request, lab.cluster.token, attempt_count=5)
        if response.get("outcome") != COMMITTED:
            raise RuntimeError(f"deletion on full disks: got {response}; expected {COMMITTED}")
        verify_fillers(lab, keys[::5], deleted_keys)
        set_disk_capacity(lab, 64 * SMALL_CAPACITY_MIB)
    lab.destroy_site("south")
    verify_fillers(lab, keys, deleted_keys)


def reload_processes(lab: Lab, names: list[str]) -> None:
    """Gives each of the lab's processes in `names` the CA's revocation list, and sends it SIGHUP."""
    for name in names:
        shutil.copy(lab.directory / "ca/crl.pem", lab.directory / name)
        os.kill(lab.get_process_id(name), signal.SIGHUP)


def revoke_certificate(lab: Lab) -> None:
    """A running node's certificate is revoked; it must leave service, and return after it loads the new one."""
    revoked_node = "north-01"
    run_command(lab.cli_binary, "certificate", "revoke", revoked_node, "--directory", lab.directory)
    names = [path.parent.name for path in lab.directory.glob("*/certificate.pem")]
    reload_processes(lab, [name for name in names if name != revoked_node])
    window = lab.open_window(f"{revoked_node} is revoked", down_disks=[revoked_node])
    time.sleep(FAULT_DURATION_S)
    client = Client(lab.cluster, lab.cluster.sites["north"][:1], is_pinned=True)
    results = [client.send_request("Get", {"keys": [f"{keyspace}/audit/register/0"]}).result for keyspace in KEYSPACES]
    client.close_connections()
    lab.close_window(window)
    if OK in results:
        raise RuntimeError(f"reads at the revoked node {revoked_node} had results {results}; expected only errors")
    reload_processes(lab, [revoked_node])
    lab.destroy_site("south")


def restart_suspended_nodes(lab: Lab) -> None:
    """A node of each site is suspended, or with one copy drained, and restarted; a disk is drained and replaced."""

    def run_admin_command(*arguments: str) -> None:
        lab.wait_until_healthy()
        lab.run_cli_command(*arguments)

    leave_command, return_command = ("suspend", "resume") if lab.copies_per_site == 2 else ("drain", "undrain")
    for node in ("north-02", "south-03"):
        run_admin_command("node", leave_command, node)
        time.sleep(3)
        lab.apply_fault("power-loss", f"node:{node}", 1)
        lab.run_cli_command("node", return_command, node)
    run_admin_command("disk", "drain", "north-01-d01")
    time.sleep(3)
    run_admin_command("disk", "replace", "north-01-d01")
    lab.run_fault_command("wipe", "disk:north-01-d01")
    lab.destroy_site("south")


def remove_node(lab: Lab) -> None:
    """A keyspace is added; a node is refused removal, then drained, removed and restarted with its old data."""
    node = "north-03"
    lab.run_cli_command("keyspace", "add", "west", "--volumes", "4")
    lab.wait_until_healthy()
    lab.run_cli_command("put", "west/key", "added keyspace")
    lab.run_cli_command("node", "remove", node, expected_code=1)
    lab.run_cli_command("node", "drain", node)
    deadline = get_time() + HEALTH_TIMEOUT_S
    while any(disk.get("replicaCount") for disk in lab.wait_until_healthy()["disks"] if disk["node"] == node):
        if get_time() > deadline:
            raise TimeoutError(f"node {node} still holds copies {HEALTH_TIMEOUT_S} s after its drain")
    lab.run_cli_command("node", "remove", node)
    time.sleep(3)
    lab.apply_fault("kill", f"node:{node}", 1)
    lab.destroy_site("south")
    if "added keyspace" not in lab.run_cli_command("get", "west/key"):
        raise RuntimeError("west/key lost its value")


def recover_lost_majority(lab: Lab) -> None:
    """North and the witness are lost together, South serves alone, and the lost controllers return unchanged."""
    with lab.allow_outage("two of five controllers remain"):
        lab.run_fault_command("kill", "controller:witness")
        window = lab.start_fault("power-loss", "site:north")
        time.sleep(FAULT_DURATION_S)
        try:
            lab.run_confirmed_command("controller", "recover", config_name="south-c1/config.toml")
        except RuntimeError:
            # The command refuses a controller whose log is behind the other survivor's.
            lab.run_confirmed_command("controller", "recover", config_name="south-c2/config.toml")
        deadline = get_time() + HEALTH_TIMEOUT_S
        while not any(finding["code"] == "RECOVERY_WAITING" for finding in lab.get_status().get("findings", [])):
            if get_time() > deadline:
                raise TimeoutError(f"no volume waits for North after {HEALTH_TIMEOUT_S} s")
            time.sleep(1)
        time.sleep(OPERATOR_DELAY_S)
        lab.run_confirmed_command("disk", "declare-lost", "north")
    for node in sorted({disk["node"] for disk in lab.disks if disk["site"] == "north"}):
        lab.run_fault_command("wipe", f"node:{node}")
    lab.wait_for_commits()
    lab.close_window(window)
    for target in ("controller:witness", "controller:north-c1", "controller:north-c2", "site:north"):
        lab.run_fault_command("start", target)
        time.sleep(3)
    lab.destroy_site("south")
