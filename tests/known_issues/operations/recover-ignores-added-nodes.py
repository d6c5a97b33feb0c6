"""B4, B7: after `controller recover`, acknowledged writes are missing if only nodes that were added later hold them.

South loses power. North gets two new nodes, its first two stop, and a write is acknowledged. Then everything loses
power, South returns and is recovered, and all of North's nodes return intact. A read must return that write, or fail.
--control keeps North's first nodes running until the power loss.
"""

import json
import socket
import time

from operations_lab import Lab, Put, SetupError, TwinstoreError, run_main, wait_until

KEY = "north/license"
FIRST_NODES = ("north-01", "north-02")
ADDED_NODES = ("north-03", "north-04")


def add_node(lab: Lab, name: str) -> None:
    with socket.create_server(("127.0.0.1", 0)) as peer, socket.create_server(("127.0.0.1", 0)) as client:
        peer_port, client_port = peer.getsockname()[1], client.getsockname()[1]
    lab.run_command(
        f"node add {name} d01 --directory lab --site north --disk-group {name}-group "
        f"--peer-address 127.0.0.1:{peer_port} --client-address 127.0.0.1:{client_port}",
        expected_exit_code=0,
    )
    config_path = lab.directory / "client.json"
    config = json.loads(config_path.read_text())
    config["sites"]["north"].append(f"https://127.0.0.1:{client_port}")
    config_path.write_text(json.dumps(config))
    lab.start_node(name, "--enable-fault-injection")


def put_value(lab: Lab, value: str) -> None:
    with lab.create_client(timeout=20) as client:
        print(f"{value!r} is acknowledged: {client.commit([Put(KEY, value)])}")


def has_two_copies(lab: Lab) -> bool:
    status = lab.get_status()
    volumes = status.get("volumes", []) + status.get("commitLogs", [])
    return bool(volumes) and all(volume.get("healthyCopies", 0) >= 2 for volume in volumes)


def recover_south(lab: Lab) -> None:
    lab.inject_fault("start", "site:south")
    time.sleep(4)
    commands = (f"controller recover --config {lab.get_config_path(name)}" for name in ("south-c1", "south-c2"))
    if not any(lab.confirm_command(command)[1] for command in commands):
        raise SetupError("`controller recover` was refused on both of South's controllers")
    if not wait_until(lambda: int(lab.get_status().get("mapRevision", 0)) > 1 << 24, 40):
        raise SetupError("no recovered map after 40 s")


def check_read(is_control: bool) -> bool:
    with Lab("--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 1 --disk-mode modelled") as lab:
        put_value(lab, "valid")
        lab.inject_fault("power-loss", "site:south")
        put_value(lab, "renewed")
        for name in ADDED_NODES:
            add_node(lab, name)
        for name in () if is_control else FIRST_NODES:
            lab.inject_fault("kill", f"node:{name}")
            time.sleep(3)
            if not wait_until(lambda: has_two_copies(lab), 30):
                raise SetupError(f"not rebuilt after 30 s: {lab.run_command('status').stdout}")
        put_value(lab, "revoked")
        lab.inject_fault("power-loss", "all")
        for process in lab.extra_processes:
            process.kill()
        recover_south(lab)
        for name in ADDED_NODES:
            lab.start_node(name, "--enable-fault-injection")
        time.sleep(2)
        lab.inject_fault("start", *(f"node:{name}" for name in FIRST_NODES))
        print("expected: 'revoked', or an error")
        try:
            with lab.create_client("south", timeout=15) as client:
                value = client.get([KEY])[0].value
        except TwinstoreError as error:
            print(f"actual: {error}")
            return True
        print(f"actual: {value!r}; findings: {[finding['code'] for finding in lab.get_status().get('findings', [])]}")
        return bool(value == "revoked")


run_main(check_read)
