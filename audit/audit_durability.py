"""Scenarios that compare reported durability with the disks' files, damage files, or leave volumes without a copy."""

import os
import random
import re
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, nullcontext, suppress
from pathlib import Path

from audit_client import Client
from audit_history import Json, Transaction, get_time
from audit_lab import FAULT_DURATION_S, SITES, Lab
from audit_load import KEYSPACES, make_put, make_transaction_id
from audit_service import hash_key

RECEIPT_PATTERN = r"(?:north|south|state)/audit/r/[0-9a-f]{16}"
BLACKOUT_COUNT = 5
PROBE_COUNT = 150
DAMAGE_COUNT = 10
SCRUB_INTERVAL_S = 10


def list_receipt_keys(transaction: Transaction) -> list[str]:
    return [entry["key"] for entry in transaction.request["mutations"] if re.fullmatch(RECEIPT_PATTERN, entry["key"])]


def find_logged_receipts(lab: Lab) -> dict[str, list[Json]]:
    """Returns, for each receipt's key, the disks whose log segments hold it. docs/formats.md names the files."""
    holders = defaultdict(list)
    for disk in lab.disks:
        paths = list((lab.directory / "disks" / disk["node"] / disk["name"][-3:]).glob("log/*.segment"))
        if not paths:
            raise RuntimeError(f"disk {disk['name']} has no log segment under {lab.directory}")
        for key in {key for path in paths for key in re.findall(RECEIPT_PATTERN.encode(), path.read_bytes())}:
            holders[key.decode()].append(disk)
    return holders


def check_logged_copies(lab: Lab, start: float) -> Iterator[str]:
    """Checks each durability that a reply or lookup has reported since `start`. Every node must be stopped."""
    holders = find_logged_receipts(lab)
    for transaction in lab.list_transactions():
        reports = [report for report in transaction.outcome_reports if report.end > start]
        labels = {report.response.get("durability") for report in reports}
        for key in list_receipt_keys(transaction) if transaction.is_committed and reports else []:
            site_count, group_count = (len({disk[field] for disk in holders[key]}) for field in ("site", "diskGroup"))
            lab.figures["receipts_on_disk"] = lab.figures.get("receipts_on_disk", 0) + 1
            lab.figures["receipts_in_one_site"] = lab.figures.get("receipts_in_one_site", 0) + (site_count == 1)
            if group_count < 2 or (site_count < 2 and "DURABILITY_TWO_SITES" in labels):
                yield f"{key} was reported as {labels}, and is on {[disk['name'] for disk in holders[key]]}"


def inspect_disks_after_blackouts(lab: Lab) -> None:
    """Everything loses power during or just after another fault; the logs must hold what the replies reported."""
    choose = lab.random.choice
    for _ in range(BLACKOUT_COUNT):
        lab.wait_until_healthy()
        start, site = get_time(), choose(SITES)
        # Syncs and messages that take longer widen the interval in which an early reply would be wrong.
        lab.run_fault_command("slow", "link", "--link-mbit", "200", "--link-rtt-ms", choose(["2", "60"]))
        for number in "1234":
            lab.run_fault_command("slow", f"group:{site}-g{number}", "--latency-ms", "20")
        site = choose(SITES)
        fault = choose(
            [
                ("power-loss", f"site:{site}"),
                ("cut", "link"),
                ("power-loss", f"node:{site}-0{choose('1234')}"),
                ("hang", f"group:{site}-g{choose('1234')}"),
            ]
        )
        with lab.allow_outage("blackout"), ExitStack() as faults:
            faults.enter_context(lab.hold_fault(*fault, duration_s=choose([0.3, 0.8, 3])))
            if lab.random.random() < 0.6:
                faults.close()
                time.sleep(lab.random.uniform(0, 3))
            with lab.hold_fault("power-loss", "all", duration_s=0.5):
                differences = list(check_logged_copies(lab, start))
                lab.run_fault_command("heal", "all")
        if differences:
            raise RuntimeError(f"after {fault}, {len(differences)} receipts lack a copy: {differences[:3]}")
    lab.destroy_site(choose(SITES))


def damage_file(path: Path, generator: random.Random) -> str:
    """Deletes or truncates the file, inverts one bit or zeroes one block. Returns a description."""
    size = len(path.read_bytes().rstrip(b"\0"))
    action, offset = generator.choice(["delete", "truncate", "invert", "zero"]), generator.randrange(max(size, 1))
    with path.open("r+b") as file:
        if action == "delete":
            path.unlink()
        elif action == "truncate" or not size:
            file.truncate(offset)
        elif action == "invert":
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
        else:
            os.pwrite(file.fileno(), bytes(min(4096, size - offset)), offset)
    return f"{action} {path} at {offset} of {size}"


def damage_single_files(lab: Lab) -> None:
    """One file at a time is damaged in one disk group, under a running or stopped node; the other site is destroyed."""
    choose = lab.random.choice
    site, other_site = lab.random.sample(SITES, 2)
    node = f"{site}-0{choose('1234')}"
    time.sleep(SCRUB_INTERVAL_S)
    for _ in range(DAMAGE_COUNT):
        directory, is_stopped = lab.directory / "disks" / node / choose(["d01", "d02"]), lab.random.random() < 0.6
        pattern = choose(
            [
                "manifest",
                "cells/*/MANIFEST-*",
                "cells/*/state",
                "cells/catalog-*",
                "cells/*/CURRENT",
                *["log/*.segment", "cells/*/*.sst", "cells/values/*.values"] * 3,
            ]
        )
        fault = lab.hold_fault(choose(["kill", "power-loss"]), f"node:{node}", duration_s=0.3)
        # A running node may delete the file first.
        with fault if is_stopped else nullcontext(), suppress(FileNotFoundError, IndexError):
            description = damage_file(choose(sorted(directory.glob(pattern))[-3:]), lab.random)
            lab.close_window(lab.open_window(description))
        time.sleep(3)
        lab.wait_until_healthy()
    time.sleep(2 * SCRUB_INTERVAL_S)
    lab.destroy_site(other_site)


def is_writable(volume: Json) -> bool:
    return bool(volume.get("healthyCopies") and volume.get("isActivated") and volume.get("writeDomainCount", 0) > 1)


def probe_available_volumes(lab: Lab) -> None:
    """Inserts and reads new records in each volume that status lists with working copies in two disk groups."""
    volumes = lab.get_status()["volumes"]
    client = Client(lab.cluster, lab.cluster.urls)
    failures = []
    for _ in range(PROBE_COUNT):
        keyspace, transaction_id = lab.random.choice(KEYSPACES), make_transaction_id()
        key = f"{keyspace}/audit/r/{transaction_id}"
        candidates = [volume for volume in volumes if volume["keyspace"] == keyspace]
        # docs/architecture.md: a transaction also needs the volume that its id hashes to.
        volume, id_volume = (candidates[hash_key(text) % len(candidates)] for text in (key, transaction_id))
        if is_writable(volume) and is_writable(id_volume):
            request = {"transactionId": transaction_id, "mutations": [make_put(key, transaction_id)]}
            try:
                client.retry_request("Commit", request, get_time() + 5)
                client.retry_request("Get", {"keys": [key]}, get_time() + 5)
            except TimeoutError as error:
                failures.append(f"volume {volume.get('id', 0)}: {error}")
                break
    client.close_connections()
    if failures:
        raise RuntimeError(f"an available volume did not serve a new record: {failures[0]}")


def interrupt_all_copies(lab: Lab) -> None:
    """Every copy of a volume fails at once, under transactions that span volumes; the other volumes must serve."""
    for action in ("hang", "fail", "hang"):
        volume = lab.random.choice(lab.wait_until_healthy()["volumes"])
        with lab.allow_outage("a volume has no working copy"), ExitStack() as faults:
            for replica in volume["replicas"]:
                faults.enter_context(lab.hold_fault(action, f"disk:{replica['disk']}"))
            time.sleep(FAULT_DURATION_S)
            probe_available_volumes(lab)
    lab.destroy_site("north")


def damage_commit_logs(lab: Lab) -> None:
    """A commit log's copies stop, and everything loses power; its owner's disk group returns empty or rolled back."""
    choose = lab.random.choice
    for _ in range(BLACKOUT_COUNT - 1):
        commit_log = choose(lab.wait_until_healthy()["commitLogs"])
        group = next(disk["diskGroup"] for disk in lab.disks if disk["name"] == commit_log["ownerDisk"])
        lab.run_fault_command("snapshot", f"group:{group}")
        time.sleep(1)
        with lab.allow_outage("a commit log has no working copy"):
            with ExitStack() as faults:
                for replica in lab.random.sample(commit_log["replicas"], choose([0, 1, len(commit_log["replicas"])])):
                    faults.enter_context(lab.hold_fault(choose(["hang", "fail"]), f"disk:{replica['disk']}"))
                time.sleep(choose([0, 0.3, FAULT_DURATION_S]))
                blackout = lab.start_fault("power-loss", "all")
            lab.run_fault_command(choose(["wipe", "rollback"]), f"group:{group}")
            lab.close_window(blackout)
            lab.run_fault_command("start", "all")
            lab.declare_destroyed_data_lost(group)
    lab.destroy_site(choose(SITES))


def leave_one_group(lab: Lab) -> None:
    """North is down, and South's disk groups fail in turn; with one group left, no write may be acknowledged."""
    with lab.allow_outage("a site and disk groups are lost"), ExitStack() as faults:
        for target in ("site:north", "group:south-g1", "group:south-g2", "group:south-g3"):
            faults.enter_context(lab.hold_fault("fail", target, duration_s=2))
        start = get_time()
        time.sleep(FAULT_DURATION_S)
        late_ids = [entry.id for entry in lab.list_transactions() if entry.is_committed and entry.start > start]
    lab.destroy_site("south")
    if late_ids:
        raise RuntimeError(f"{len(late_ids)} transactions committed with one disk group, such as {late_ids[0]}")


def accept_lost_writes(lab: Lab) -> None:
    """South takes writes alone and is destroyed; guided recovery must keep every write from before North's failure."""
    lab.is_loss_accepted = True
    time.sleep(3)
    failure_time = get_time()
    with lab.allow_outage("only the stale site is left"):
        with lab.hold_fault("power-loss", "site:north", duration_s=3):
            lab.start_fault("power-loss", "site:south")
            lab.run_fault_command("wipe", "site:south")
        time.sleep(2 * FAULT_DURATION_S)
        if "NO_CONTROLLER" in str(lab.get_status().get("findings")):
            lab.run_confirmed_command("controller", "confirm-restart", config_name="north-c1/config.toml")
            time.sleep(FAULT_DURATION_S)
        lab.run_confirmed_command("disk", "declare-lost", "south")
        time.sleep(3)
        waiting = [volume for volume in lab.get_status()["volumes"] if not volume.get("healthyCopies")]
        lab.run_confirmed_command("volume", "accept-loss", *(str(volume.get("id", 0)) for volume in waiting))
    lab.wait_for_commits()
    expected_keys = {
        key
        for transaction in lab.list_transactions()
        if transaction.is_committed and transaction.replies[0].end < failure_time
        for key in list_receipt_keys(transaction)
    }
    client = Client(lab.cluster, lab.cluster.sites["north"])
    call = client.retry_request("Get", {"keys": sorted(expected_keys)[:10_000]}, get_time() + 30)
    client.close_connections()
    if lost_keys := [record["key"] for record in call.response["records"] if "value" not in record]:
        raise RuntimeError(f"{len(lost_keys)} records from before North's failure are lost, such as {lost_keys[0]}")
    lab.figures |= {"accepted_volumes": len(waiting), "kept_receipts": len(expected_keys)}
