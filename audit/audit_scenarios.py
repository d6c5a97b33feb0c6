"""Fault scenarios. Each is a script of `twinstore-lab fault` commands that runs under load."""

import itertools
import os
import subprocess
import time
from collections.abc import Callable
from contextlib import nullcontext, suppress
from functools import partial

from audit_backups import follow_under_faults
from audit_client import Client
from audit_contract import READ_PREFIX, WRITE_PREFIX, call_method, check_contract, check_token_scope, create_token
from audit_durability import (
    accept_lost_writes,
    damage_commit_logs,
    damage_single_files,
    inspect_disks_after_blackouts,
    interrupt_all_copies,
    leave_one_group,
)
from audit_history import OK, Json, get_time
from audit_hot_keys import make_hot_workers, make_pipeline_workers
from audit_lab import FAULT_DURATION_S, RESTORING_ACTIONS, SITES, Lab
from audit_load import BANK_PREFIX, KEYSPACES, WIDE_OPERATIONS, make_put, make_transaction_id, run_workers
from audit_procedures import (
    fill_all_disks,
    recover_lost_majority,
    remove_node,
    restart_suspended_nodes,
    revoke_certificate,
)
from audit_programs import increment_with_library, post_alerts
from audit_service import is_snapshot_refusal, measure_gap
from audit_transfers import (
    back_up_under_faults,
    commit_by_command,
    import_repeated_keys,
    import_under_faults,
    restore_under_faults,
)

RANDOM_STEP_COUNT = 40
PIPELINE_ROUND_COUNT = 10
CONTROLLERS = ("witness", "north-c1", "south-c1", "north-c2", "south-c2")


def fail_site_briefly(lab: Lab) -> None:
    """North loses power and returns; South is destroyed."""
    lab.apply_fault("power-loss", "site:north", 3)
    lab.destroy_site("south")


def fail_disks(lab: Lab) -> None:
    """Single disks fail, hang, slow down, are corrupted, emptied and rolled back."""
    lab.run_fault_command("snapshot", "disk:south-02-d01")
    lab.apply_fault("fail", "disk:north-01-d01")
    lab.wait_until_healthy()
    lab.apply_fault("hang", "disk:south-01-d02")
    lab.apply_fault("slow", "disk:north-02-d02", 3)
    for action, disk in (("rollback", "south-02-d01"), ("wipe", "north-03-d01"), ("corrupt", "north-02-d01")):
        lab.wait_until_healthy()
        lab.run_fault_command(action, f"disk:{disk}")
    lab.apply_fault("kill", "node:north-02", 1)
    lab.destroy_site("south")


def lose_disks_in_sequence(lab: Lab) -> None:
    """Three disks are destroyed in turn, then a disk group; none returns."""
    for target in ("disk:north-01-d01", "disk:south-01-d01", "disk:north-02-d02", "group:south-g3"):
        lab.start_fault("fail", target)
        lab.run_fault_command("wipe", target)
        time.sleep(3)
        lab.wait_until_healthy()
    lab.destroy_site("north")


def fail_groups(lab: Lab) -> None:
    """Disk groups hang and fail, until all of North's disks are empty."""
    lab.apply_fault("hang", "group:south-g1")
    lab.wait_until_healthy()
    with lab.hold_fault("fail", "group:north-g1", duration_s=2), lab.hold_fault("fail", "group:north-g2", duration_s=5):
        lab.apply_fault("fail", "group:north-g3", 3)
    lab.wait_until_healthy()
    with lab.hold_fault("kill", "site:north", duration_s=3):
        lab.run_fault_command("wipe", "site:north")
    lab.destroy_site("south")


def fail_nodes(lab: Lab) -> None:
    """Nodes are killed, lose power, pause and are rolled back."""
    lab.run_fault_command("snapshot", "node:south-03")
    for action, node in (("kill", "north-01"), ("power-loss", "south-02"), ("pause", "north-02")):
        lab.apply_fault(action, f"node:{node}", 4.5)
        lab.wait_until_healthy()
    lab.run_fault_command("rollback", "node:south-03")
    time.sleep(2)
    lab.destroy_site("north")


def fail_sites(lab: Lab) -> None:
    """Each site in turn is paused, has its disks hang, or is rolled back."""
    lab.run_fault_command("snapshot", "site:south")
    lab.apply_fault("pause", "site:north", 4)
    lab.wait_until_healthy()
    lab.apply_fault("hang", "site:south")
    lab.wait_until_healthy()
    with lab.hold_fault("kill", "site:south", duration_s=2):
        lab.run_fault_command("rollback", "site:south")
    lab.destroy_site("north")


def cut_link(lab: Lab) -> None:
    """The link is cut both ways, then each way, then flaps."""
    for target in ("link", "link:north-south", "link:south-north"):
        lab.apply_fault("cut", target, 5)
        lab.wait_until_healthy()
    for duration_s in (0.3, 0.6, 1.0, 0.5):
        lab.apply_fault("cut", "link", duration_s)
        time.sleep(duration_s)
    lab.destroy_site("north")


def fail_witness(lab: Lab) -> None:
    """Without the witness a node fails, and then the link, which may stop the service."""
    with lab.hold_fault("kill", "controller:witness", duration_s=3):
        lab.apply_fault("power-loss", "node:north-01")
        time.sleep(3)
        with lab.allow_outage("no controller quorum on either side"):
            lab.apply_fault("cut", "link", 4)
        lab.run_fault_command("wipe", "controller:witness")
    lab.wait_until_healthy()
    lab.apply_fault("pause", "controller:witness", 3)
    lab.destroy_site("south")


def lose_all_power(lab: Lab) -> None:
    """Everything loses power: when healthy, and again while one site is already down."""
    with lab.allow_outage("blackout"):
        lab.apply_fault("power-loss", "all", 1)
    lab.wait_until_healthy()
    window = lab.start_fault("power-loss", "site:south")
    time.sleep(4)
    with lab.allow_outage("blackout"), lab.hold_fault("power-loss", "all", duration_s=1):
        lab.close_window(window)
    lab.destroy_site("north")


def alternate_sites(lab: Lab) -> None:
    """South takes writes alone and loses power; the stale North returns first and must not serve old data."""
    with lab.hold_fault("power-loss", "site:north", duration_s=5):
        outage = lab.open_window("only the stale site runs", is_outage=True)
        window = lab.start_fault("power-loss", "site:south")
    time.sleep(FAULT_DURATION_S)
    lab.close_window(window)
    lab.run_fault_command("start", "site:south")
    lab.close_window(outage)
    lab.destroy_site("south")


def fail_site_then_group(lab: Lab) -> None:
    """North is down, and a South disk group that took single-site writes is destroyed."""
    with lab.hold_fault("power-loss", "site:north", duration_s=5):
        # With one copy per site, the group's volumes wait for North.
        window = lab.open_window("a site and a disk group are lost", is_outage=lab.copies_per_site == 1)
        lab.start_fault("fail", "group:south-g1")
        lab.run_fault_command("wipe", "group:south-g1")
        time.sleep(FAULT_DURATION_S)
    lab.close_window(window)
    lab.destroy_site("south")


def slow_survivor(lab: Lab) -> None:
    """South's disks are slow while North is down, and North is rebuilt over a slow link."""
    with lab.hold_fault("kill", "site:north", duration_s=2):
        for group in ("south-g1", "south-g2", "south-g3", "south-g4"):
            lab.run_fault_command("slow", f"group:{group}", "--latency-ms", "100")
        time.sleep(8)
        lab.run_fault_command("heal", "site:south")
        lab.run_fault_command("wipe", "site:north")
    with lab.hold_fault("slow", "link", "--link-mbit", "10", "--link-rtt-ms", "20"):
        time.sleep(8)
    lab.destroy_site("south")


def overload_survivor(lab: Lab) -> None:
    """South's nodes share one CPU, and North fails under unrecorded registry traffic with batch work and reports."""
    cpu = lab.random.choice(sorted(os.sched_getaffinity(0)))
    for number in "1234":
        for thread_id in os.listdir(f"/proc/{lab.get_process_id(f'south-0{number}')}/task"):
            os.sched_setaffinity(int(thread_id), {cpu})
    load = "--no-check --duration-s 30 --rate 1500 --lookup-rate 1500 --batch-rate 40 --report-rate 40"
    with subprocess.Popen(
        [lab.binary, "workload", *load.split(), "--dir", lab.directory],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    ):
        time.sleep(8)
        lab.apply_fault("power-loss", "site:north", 15)
    lab.destroy_site("south")


def drain_components(lab: Lab) -> None:
    """A site and then a node are drained; the node loses power while its copies move."""

    def set_draining(target: Json, is_draining: bool) -> None:
        lab.wait_until_healthy()
        response = call_method(lab.cluster, "SetDraining", target | {"isDraining": is_draining}, lab.cluster.token)
        if "code" in response:
            raise RuntimeError(f"SetDraining {target} failed: {response}")

    set_draining({"site": "north"}, True)
    time.sleep(3)
    set_draining({"site": "north"}, False)
    set_draining({"node": "south-01"}, True)
    lab.apply_fault("power-loss", "node:south-01", 2)
    lab.destroy_site("north")


def interrupt_wide_transactions(lab: Lab) -> None:
    """Coordinators and participants of transactions over more than 12 volumes fail, singly and in pairs."""
    clients = [Client(lab.cluster, urls) for urls in lab.cluster.sites.values() for _ in range(6)]
    with run_workers([(client, WIDE_OPERATIONS, 0.1) for client in clients]):
        for action in ("power-loss", "pause", "kill"):
            for site in SITES:
                lab.apply_fault(action, f"node:{site}-0{lab.random.choice('1234')}", 1.5)
                lab.wait_until_healthy()
        # The second fault interrupts the participants that resolve the first one's transactions.
        for delay_s in (0.3, 0.6, 1.0):
            with lab.hold_fault("power-loss", "node:north-01", duration_s=delay_s):
                lab.apply_fault("power-loss", f"node:south-0{lab.random.choice('1234')}", 1.5)
            lab.wait_until_healthy()
        lab.apply_fault("cut", "link", 2)
        lab.wait_until_healthy()
        with lab.allow_outage("blackout"):
            lab.apply_fault("power-loss", "all", 1)
        lab.destroy_site("north")


def interrupt_hot_writes(lab: Lab) -> None:
    """Owners and coordinators fail while 80 clients overwrite a few keys across a link with a long round trip."""
    round_trips_ms = itertools.cycle(["30", "80"])

    def delay_link() -> None:
        lab.wait_until_healthy()
        lab.run_fault_command("slow", "link", "--link-mbit", "200", "--link-rtt-ms", next(round_trips_ms))
        time.sleep(1.5)

    with run_workers(make_hot_workers(lab.cluster, 40, 0.02)):
        for action in ("power-loss", "pause"):
            for site in SITES:
                delay_link()
                lab.apply_fault(action, f"node:{site}-0{lab.random.choice('1234')}", 1.5)
        for action, target in (("hang", "group:south-g1"), ("cut", "link:north-south"), ("power-loss", "site:north")):
            delay_link()
            lab.apply_fault(action, target, 2.5)
        delay_link()
        with lab.allow_outage("blackout"):
            lab.apply_fault("power-loss", "all", 1)
        delay_link()
        lab.destroy_site("south")


def interrupt_pipelines(lab: Lab) -> None:
    """70 clients overwrite the same five keys across a slow link, while one seeded fault after another occurs."""
    choose = lab.random.choice
    for index in range(PIPELINE_ROUND_COUNT):
        lab.wait_until_healthy()
        lab.run_fault_command("slow", "link", "--link-mbit", "200", "--link-rtt-ms", choose(["20", "60", "120"]))
        site = choose(SITES)
        node = f"node:{choose([site, site, *SITES])}-0{choose('1234')}"
        fault = choose(
            [
                *((action, node) for action in ("power-loss", "pause", "hang", "fail")),
                ("power-loss", f"site:{choose(SITES)}"),
                ("cut", choose(["link", "link:north-south", "link:south-north"])),
                ("power-loss", "all"),
            ]
        )
        name = choose([f"p{index}", f"p{index}", f"{{p{index}}}"])
        with run_workers(make_pipeline_workers(lab.cluster, site, name, 70)):
            time.sleep(1.5)
            with lab.allow_outage("blackout") if fault[1] == "all" else nullcontext():
                lab.apply_fault(*fault, duration_s=choose([0.2, 0.7, 2.0]))
            time.sleep(choose([0, 2]))
    lab.destroy_site(choose(SITES))


def move_owners_randomly(lab: Lab) -> None:
    """Sites and nodes are drained, suspended and returned in quick succession under hot keys, with some crashes."""
    choose = lab.random.choice
    lab.run_fault_command("slow", "link", "--link-mbit", "200", "--link-rtt-ms", "30")
    workers = [worker for site in SITES for worker in make_pipeline_workers(lab.cluster, site, "moved", 20)]
    lab.figures["moves"] = 0
    with run_workers(workers):
        for _ in range(RANDOM_STEP_COUNT // 2):
            site = choose(SITES)
            node = f"{site}-0{choose('1234')}"
            kind, name, command, inverse = choose(
                [
                    *[("site", site, "drain", "undrain")] * 2,
                    ("node", node, "drain", "undrain"),
                    ("node", node, "suspend", "resume"),
                ]
            )
            # A command is refused while it would be unsafe.
            with suppress(RuntimeError):
                lab.run_cli_command(kind, command, name)
                lab.figures["moves"] += 1
            time.sleep(choose([0.05, 0.2, 0.5, 2]))
            if lab.random.random() < 0.3:
                lab.apply_fault(choose(["power-loss", "pause"]), f"node:{choose(SITES)}-0{choose('1234')}", 1)
            lab.run_cli_command(kind, inverse, name)
            time.sleep(choose([0.2, 2.5]))
    lab.destroy_site(choose(SITES))


def prolong_outages(lab: Lab) -> None:
    """A node is paused beyond the 10 minutes after which it is rebuilt; meanwhile the link is cut for 70 s."""
    with lab.hold_fault("pause", "node:north-02", duration_s=30):
        lab.apply_fault("cut", "link", 70)
        time.sleep(530)
        volumes = lab.get_status()["volumes"]
        degraded_count = sum(volume.get("healthyCopies", 0) < volume["targetCopies"] for volume in volumes)
    lab.destroy_site("south")
    if degraded_count:
        raise RuntimeError(f"{degraded_count} volumes lacked a copy 630 s after a node's failure; expected none")


def measure_failover_gaps(lab: Lab) -> None:
    """Clients pinned to South write nearly every volume at once, and report the longest gap under each fault."""
    commit_times: dict[str, list[float]] = {keyspace: [] for keyspace in KEYSPACES}

    def write_probe(keyspace: str, client: Client) -> None:
        transaction_id = make_transaction_id()
        mutations = [
            make_put(f"{keyspace}/audit/b/{transaction_id[:12]}.{index}", transaction_id) for index in range(32)
        ]
        call = client.send_request("Commit", {"transactionId": transaction_id, "mutations": mutations})
        if call.result == OK:
            commit_times[keyspace].append(call.end)

    urls = lab.cluster.sites["south"]
    with run_workers(
        [(Client(lab.cluster, urls, is_pinned=True), [partial(write_probe, keyspace)], 0.02) for keyspace in KEYSPACES]
    ):
        for action, target in (("hang", "disk:north-01-d01"), ("pause", "node:north-02"), ("power-loss", "site:north")):
            time.sleep(4)
            start = get_time()
            lab.apply_fault(action, target, 5)
            bounds = (start, get_time())
            gaps = (
                measure_gap([bounds[0], *(end for end in ends if bounds[0] < end < bounds[1]), bounds[1]], [])[0]
                for ends in commit_times.values()
            )
            lab.figures[f"{target.partition(':')[0]}_gap_s"] = round(max(gaps), 2)
            lab.wait_until_healthy()
    lab.destroy_site("south")


def interrupt_rejoining(lab: Lab) -> None:
    """North's nodes lose power again at several stages of rejoining the write sets."""
    nodes = [f"node:north-0{number}" for number in "1234"]
    lab.apply_fault("power-loss", "site:north", 3)
    for delay_s in (0.3, 0.7, 1.2, 2.0, 3.0):
        time.sleep(delay_s)
        for action in ("power-loss", "start"):
            for node in nodes:
                lab.run_fault_command(action, node)
            time.sleep(1 if action == "power-loss" else 0)
    lab.destroy_site("south")


def scan_across_restarts(lab: Lab) -> None:
    """Single-page counter scans, which leave no snapshot open, run while North and then everything restarts."""
    refusal_times = []

    def scan_bank_once(client: Client) -> None:
        call = client.send_request("Scan", {"prefix": BANK_PREFIX}, make_transaction_id())
        if is_snapshot_refusal(call):
            refusal_times.append(call.start)

    with run_workers([(Client(lab.cluster, lab.cluster.urls), [scan_bank_once], 0.02)]):
        time.sleep(5)
        lab.apply_fault("power-loss", "site:north", 10)
        lab.wait_until_healthy()
        time.sleep(5)
        with lab.allow_outage("blackout"):
            lab.apply_fault("power-loss", "all", 1)
        lab.wait_until_healthy()
        time.sleep(5)
    lab.destroy_site("south")
    if refusal_times:
        duration_s = refusal_times[-1] - refusal_times[0]
        raise RuntimeError(f"{len(refusal_times)} scans in {duration_s:.1f} s met the snapshot limit; expected none")


def replace_controllers(lab: Lab) -> None:
    """Each controller is emptied in turn; North then fails just after a South controller has restarted empty."""
    for controller in CONTROLLERS:
        lab.run_fault_command("wipe", f"controller:{controller}")
        lab.wait_until_healthy()
    lab.run_fault_command("wipe", "controller:south-c1")
    time.sleep(0.5)
    with lab.allow_outage("failover waits for the new member"):
        window = lab.start_fault("power-loss", "site:north")
        lab.wait_for_commits()
    lab.close_window(window)
    lab.run_fault_command("start", "site:north")
    lab.destroy_site("south")


def damage_controller(lab: Lab, action: str, target: str) -> None:
    """The lab keeps no snapshot of an empty controller, so a rollback to one is a wipe."""
    try:
        lab.run_fault_command(action, target)
    except RuntimeError as error:
        if "has no snapshot" not in str(error):
            raise
        lab.run_fault_command("wipe", target)


def restart_random_controllers(lab: Lab, has_rollbacks: bool = False) -> None:
    """Up to three controllers at a time are killed or paused, also during replacements; the quorum must return."""
    choose = lab.random.choice
    active_faults: dict[str, str] = {}
    damaged_target = f"controller:{choose(CONTROLLERS)}" if has_rollbacks else ""
    if has_rollbacks:
        lab.run_fault_command("snapshot", damaged_target)
    with lab.allow_outage("fewer than three controllers may vote"):
        for _ in range(2 * RANDOM_STEP_COUNT):
            if has_rollbacks and lab.random.random() < 0.3 and active_faults.get(damaged_target) != "pause":
                damage_controller(lab, choose(["snapshot", "rollback", "rollback", "wipe"]), damaged_target)
            if has_rollbacks and lab.random.random() < 0.2:
                lab.apply_fault(*choose([("cut", "link"), ("fail", f"group:{choose(SITES)}-g1")]), duration_s=1)
            if len(active_faults) > lab.random.randrange(3):
                target = choose(list(active_faults))
                lab.run_fault_command(RESTORING_ACTIONS[active_faults.pop(target)], target)
            else:
                target = choose(
                    [f"controller:{name}" for name in CONTROLLERS if f"controller:{name}" not in active_faults]
                )
                active_faults[target] = choose(["kill", "kill", "pause"])
                lab.run_fault_command(active_faults[target], target)
            time.sleep(choose([0, 0.05, 0.1, 0.2, 0.4, 2.5]))
        for action in ("resume", "start"):
            lab.run_fault_command(action, "all")
    try:
        lab.wait_until_healthy()
    except TimeoutError as error:
        for name in CONTROLLERS:
            # A controller without data may refuse the command.
            with suppress(RuntimeError):
                lab.run_confirmed_command("controller", "confirm-restart", config_name=f"{name}/config.toml")
                break
        lab.wait_until_healthy()
        raise RuntimeError(f"the quorum returned only after confirm-restart: {error}") from error
    lab.destroy_site(choose(SITES))


def roll_back_one_controller(lab: Lab) -> None:
    """The same, while the map changes and one controller is repeatedly rolled back or emptied; no map may fork."""
    restart_random_controllers(lab, has_rollbacks=True)


def send_limit_requests(lab: Lab) -> None:
    """No fault: requests at and beyond each documented limit, and with insufficient roles."""
    if differences := list(check_contract(lab.cluster)):
        raise RuntimeError("; ".join(differences))


def restrict_tokens(lab: Lab) -> None:
    """A token with prefixes is used at North, and at South after North is destroyed; another token expires."""
    cluster, fields = lab.cluster, {"role": "writer", "prefixes": [WRITE_PREFIX], "readPrefixes": [READ_PREFIX]}
    token = create_token(cluster, fields | {"name": "office"})
    expiry = int(time.time()) + FAULT_DURATION_S
    expiring_token = create_token(cluster, {"name": "expiring", "role": "reader", "expirySeconds": expiry})
    differences = list(check_token_scope(cluster, token, cluster.sites["north"][0]))
    if not list(check_token_scope(cluster, cluster.token, cluster.sites["north"][0])):
        differences.append("check_token_scope accepted a token without prefixes")
    lab.destroy_site("north")
    url = cluster.sites["south"][0]
    differences += check_token_scope(cluster, token, url)
    response = call_method(cluster, "Get", {"keys": [WRITE_PREFIX]}, expiring_token, url=url)
    if response.get("code") != "unauthenticated":
        differences.append(f"Get with an expired token: got {response}; expected unauthenticated")
    if differences:
        raise RuntimeError("; ".join(differences))


def delay_nodes(lab: Lab) -> None:
    """One node's network, and then another's event loop, turns slow; the second node then loses power."""
    with lab.hold_fault("delay", "node:north-02", "--latency-ms", "75", duration_s=2 * FAULT_DURATION_S):
        pass
    lab.wait_until_healthy()
    window = lab.start_fault("block", "node:south-03", "--latency-ms", "75")
    time.sleep(2 * FAULT_DURATION_S)
    lab.close_window(window)
    with lab.hold_fault("power-loss", "node:south-03", duration_s=2):
        lab.run_fault_command("heal", "node:south-03")
    lab.destroy_site("north")


def overlap_random_faults(lab: Lab) -> None:
    """Seeded faults overlap in any combination, while one disk group is emptied, corrupted or rolled back."""
    choose = lab.random.choice
    group = f"group:{choose(SITES)}-g{choose('1234')}"
    lab.run_fault_command("snapshot", group)
    window = lab.open_window("overlapping faults", is_outage=True, silent_nodes=list(SITES))
    active_faults: list[tuple[str, str]] = []
    destruction_step = lab.random.randrange(RANDOM_STEP_COUNT)
    for step in range(RANDOM_STEP_COUNT):
        if step == destruction_step:
            # The lab cannot swap the disks of a paused node.
            lab.run_fault_command("resume", group)
            lab.run_fault_command(choose(["wipe", "rollback", "corrupt"]), group)
        if len(active_faults) > lab.random.randrange(3):
            action, target = active_faults.pop(lab.random.randrange(len(active_faults)))
            lab.run_fault_command(RESTORING_ACTIONS.get(action, "heal"), target)
        else:
            site, node = choose(SITES), f"{choose(SITES)}-0{choose('1234')}"
            process_target = choose([f"node:{node}", f"node:{node}", f"site:{site}", "controller:witness"])
            active_faults.append(
                choose(
                    [
                        ("power-loss", process_target),
                        (choose(["kill", "pause"]), process_target),
                        (choose(["fail", "hang", "slow"]), choose([f"disk:{node}-d01", f"node:{node}"])),
                        ("cut", choose(["link", "link:north-south", "link:south-north"])),
                    ]
                )
            )
            lab.run_fault_command(*active_faults[-1])
        time.sleep(choose([0.05, 0.3, 0.6, 1.2, 2.0]))
    for action in ("heal", "resume", "start"):
        lab.run_fault_command(action, "all")
    lab.close_window(window)
    lab.declare_destroyed_data_lost(group.removeprefix("group:"))
    lab.destroy_site(choose(SITES))


SCENARIOS: dict[str, Callable[[Lab], None]] = {
    "long-outages": prolong_outages,
    "random": overlap_random_faults,
    "random-controllers": restart_random_controllers,
    "random-rollbacks": roll_back_one_controller,
    "random-durability": inspect_disks_after_blackouts,
    "random-volumes": interrupt_all_copies,
    "random-commit-logs": damage_commit_logs,
    "random-pipeline": interrupt_pipelines,
    "random-damage": damage_single_files,
    "random-moves": move_owners_randomly,
    "removal": remove_node,
    "accept-loss": accept_lost_writes,
    "overload": overload_survivor,
    "restore": restore_under_faults,
    "repeated-keys": import_repeated_keys,
    "command": commit_by_command,
    "library": increment_with_library,
    "alerts": post_alerts,
    "hot-keys": interrupt_hot_writes,
    "wide": interrupt_wide_transactions,
    "full-disks": fill_all_disks,
    "backup": back_up_under_faults,
    "continuous-backup": follow_under_faults,
    "tokens": restrict_tokens,
    "slow-nodes": delay_nodes,
    "import": import_under_faults,
    "detection": measure_failover_gaps,
    "controllers": replace_controllers,
    "lost-majority": recover_lost_majority,
    "revocation": revoke_certificate,
    "rejoin": interrupt_rejoining,
    "scans": scan_across_restarts,
    "maintenance": restart_suspended_nodes,
    "link": cut_link,
    "sites": fail_sites,
    "disks": fail_disks,
    "groups": fail_groups,
    "nodes": fail_nodes,
    "witness": fail_witness,
    "blackout": lose_all_power,
    "slow-survivor": slow_survivor,
    "disk-sequence": lose_disks_in_sequence,
    "stale-site": alternate_sites,
    "site-then-group": fail_site_then_group,
    "one-group": leave_one_group,
    "drain": drain_components,
    "limits": send_limit_requests,
    "short": fail_site_briefly,
}
