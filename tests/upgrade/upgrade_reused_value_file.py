"""Release 0.3.0 reuses the number of a value file. This build must find that by itself after a rolling upgrade.

It needs that release's programs in TWINSTORE_PREVIOUS_BIN, so ctest does not run it. Run it like the scripts of
tests/regression.
"""

import contextlib
import os
import random
import tempfile
import time
from pathlib import Path

import lab_fixture
from lab_fixture import Lab, make_put, run_script, wait_until
from wall_clock_shim import WallClockShim

OPTIONS = "--nodes-per-site 2 --disk-groups 2 --disks-per-node 1 --volumes 1 --log-retention-mib 8"
OPTIONS += " --write-buffer-mib 1"
CURRENT_DIRECTORY = lab_fixture.BINARY_DIRECTORY
DAMAGED_KEY = "south/photo/2"


def make_text(byte_count: int = 40_000) -> str:
    return random.randbytes(byte_count // 2).hex()


def restart_nodes(lab: Lab, nodes: list[str]) -> None:
    def has_all_copies() -> bool:
        status = lab.send_request(None, "GetStatus", {}).body
        return status.get("isFailoverReady", False) and all(row["health"] == "HEALTH_OK" for row in status["volumes"])

    for node in nodes:
        lab.inject_fault("kill", f"node:{node}")
        lab.inject_fault("start", f"node:{node}")
        time.sleep(1)
        wait_until(has_all_copies, f"{node} has caught up")


def exceed_log_retention(lab: Lab) -> None:
    for _ in range(12):
        lab.commit_mutations(make_put("north/photo/latest", make_text()))
        for _ in range(10):
            lab.commit_mutations(*(make_put(f"state/receipt/{index}", make_text(4000)) for index in range(50)))
        time.sleep(1)


def run_scenario(damaged_count: int, is_logged: bool) -> None:
    """Damages `damaged_count` copies. With `is_logged`, their logs still have the value at the upgrade."""
    lab_fixture.BINARY_DIRECTORY = Path(os.environ["TWINSTORE_PREVIOUS_BIN"])
    with contextlib.ExitStack() as stack:
        shim = WallClockShim(Path(stack.enter_context(tempfile.TemporaryDirectory())))
        with shim.preload_library():
            lab = stack.enter_context(Lab(OPTIONS, spreads_requests=True))
        texts = {"south/photo/1": make_text(), DAMAGED_KEY: make_text()}
        shim.set_offset(3600)
        lab.commit_mutations(make_put("north/photo/latest", make_text()))
        time.sleep(0.5)
        shim.set_offset(0)
        lab.commit_mutations(make_put("south/photo/1", texts["south/photo/1"]))
        exceed_log_retention(lab)
        restart_nodes(lab, lab.nodes[:damaged_count])
        lab.commit_mutations(make_put(DAMAGED_KEY, texts[DAMAGED_KEY]))
        if is_logged:
            # This flushes the cells. An entry that is replayed after the upgrade would be applied correctly.
            for batch in range(10):
                lab.commit_mutations(*(make_put(f"south/{batch}/{index}", make_text(4000)) for index in range(50)))
            time.sleep(5)
        else:
            exceed_log_retention(lab)

        lab_fixture.BINARY_DIRECTORY = CURRENT_DIRECTORY
        for controller in lab.get_status()["controllers"]:
            lab.inject_fault("kill", f"controller:{controller['name']}")
            lab.inject_fault("start", f"controller:{controller['name']}")
            wait_until(lambda: lab.get_status()["health"] == "HEALTH_OK", "the controller votes")
            time.sleep(2)
        restart_nodes(lab, lab.nodes)
        # No request has read the value yet.
        if damaged_count < len(lab.nodes) or is_logged:
            wait_until(
                lambda: len(lab.find_log_lines("repaired the value")) == damaged_count, "all copies are repaired"
            )
        else:
            wait_until(lambda: "VALUES_DAMAGED" in lab.describe_health(), "status reports the damage")
            wait_until(lambda: len(lab.find_log_lines(DAMAGED_KEY)) == damaged_count, "each node names the record")
            reply = lab.send_request(None, "Get", {"keys": [DAMAGED_KEY]}, timeout_ms=10_000)
            print(reply)
            assert reply.code == "data_loss"
            lab.commit_mutations(make_put(DAMAGED_KEY, texts[DAMAGED_KEY]))
        assert {key: lab.get_value(key) for key in texts} == texts
        wait_until(lambda: lab.get_status()["health"] == "HEALTH_OK", "the cluster is healthy")
        assert not lab.find_log_lines("corrupt data")
        print(f"{damaged_count=}, {is_logged=}:", *lab.find_log_lines(DAMAGED_KEY), sep="\n")


def check() -> bool:
    run_scenario(4, is_logged=True)
    run_scenario(3, is_logged=False)
    run_scenario(4, is_logged=False)
    return False


run_script(check)
