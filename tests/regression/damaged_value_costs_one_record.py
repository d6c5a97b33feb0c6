"""A bit of one large value flips on three copies, and a bit of another on all four.

The first must be repaired. Only requests for the second may fail, by its name, also after a rebuild. No disk may fail.
"""

import random

from lab_fixture import Json, Lab, Reply, get_disk_names, make_commit, make_put, run_script, wait_until
from value_faults import corrupt_value, find_value

OPTIONS = "--nodes-per-site 2 --disk-groups 2 --disks-per-node 1 --volumes 1"
REPAIRED_KEY = "south/photo/2"
LOST_KEY = "south/photo/4"
MARKER_KEY = "south/photo/6"
# It reaches 8 KiB only with its cell's version, so the checkpoint writes it to a value file, and the log does not.
MARKER_BYTES = 8188


def wait_for_checkpoints(lab: Lab, disks: list[str]) -> str:
    """Returns the text of MARKER_KEY, once the cells of `disks` have all earlier puts, and their memory has none."""
    # A scan waits until the volume has logged those puts.
    lab.require_reply(None, "Scan", {"prefix": "south/absent"})
    # The second checkpoint begins after the first has left the memory.
    for _ in range(2):
        text = random.randbytes(MARKER_BYTES // 2).hex()
        lab.commit_mutations(make_put(MARKER_KEY, text))
        wait_until(lambda text=text: all(find_value(lab, disk, text) for disk in disks), "all disks have the marker")
        assert all(path.parent.name == "values" for disk in disks for path, _ in find_value(lab, disk, text))
    return text


def list_findings(lab: Lab) -> dict[str, list[str]]:
    return {finding["code"]: finding.get("names", []) for finding in lab.get_status().get("findings", [])}


def get_texts(body: Json) -> dict[str, str]:
    return {record["key"]: record["value"]["text"] for record in body["records"]}


def expect_named_failure(reply: Reply, code: str = "data_loss") -> None:
    assert reply.code == code, reply
    assert LOST_KEY in reply.body["message"], reply


def check_requests(lab: Lab, texts: dict[str, str]) -> None:
    intact = {key: text for key, text in texts.items() if key != LOST_KEY}
    assert get_texts(lab.require_reply(None, "Get", {"keys": list(intact)}, timeout_ms=10_000)) == intact
    for uses_copy in (False, True):
        for node in lab.nodes:
            request = {"keys": [LOST_KEY], "nearestCopy": uses_copy}
            expect_named_failure(lab.send_request(node, "Get", request, timeout_ms=10_000))
    for priority in ("counter", "report"):
        page = lab.require_reply(None, "Scan", {"prefix": "south/", "limit": 4}, priority, 20_000)
        assert get_texts(page) == dict(sorted(texts.items())[:4])
        expect_named_failure(lab.send_request(None, "Scan", {"prefix": "south/"}, priority, 30_000))
    conflict = {**make_commit(make_put("south/other", 1)), "conditions": [{"key": LOST_KEY, "version": "1"}]}
    expect_named_failure(lab.send_request(None, "Commit", conflict, timeout_ms=10_000), "unavailable")


def check() -> bool:
    with Lab(OPTIONS, spreads_requests=True) as lab:
        texts = {f"south/photo/{index}": random.randbytes(20_000).hex() for index in range(6)}
        for key, text in texts.items():
            lab.commit_mutations(make_put(key, text))
        volume = lab.list_volumes("south")[0]
        disks = sorted(get_disk_names(volume), key=lambda disk: disk != volume["ownerDisk"])
        texts[MARKER_KEY] = wait_for_checkpoints(lab, disks)
        for disk in disks:
            corrupt_value(lab, disk, texts[LOST_KEY])
        for disk in disks[:-1]:
            corrupt_value(lab, disk, texts[REPAIRED_KEY])

        def has_read_the_disk() -> bool:
            """The owner answers from its memory at first."""
            return lab.send_request(None, "Get", {"keys": [REPAIRED_KEY, LOST_KEY]}, timeout_ms=10_000).code != "ok"

        wait_until(has_read_the_disk, "a read fails")
        if failures := lab.find_log_lines("corrupt data"):
            print(*failures, sep="\n")
            return True
        check_requests(lab, texts)
        wait_until(lambda: sorted(list_findings(lab).get("VALUES_DAMAGED", [])) == sorted(disks), "all disks report it")
        wait_until(lambda: len(lab.find_log_lines(f'repaired the value of key "{REPAIRED_KEY}"')) == 3, "3 repairs")
        assert not lab.find_log_lines(" failed: "), lab.find_log_lines(" failed: ")

        lab.inject_fault("wipe", f"disk:{disks[-1]}")
        wait_until(lambda: lab.find_log_lines("damaged in the source of this copy"), "the disk is rebuilt")
        wait_until(lambda: all(v["health"] == "HEALTH_OK" for v in lab.get_status()["volumes"]), "full redundancy")
        check_requests(lab, texts)

        lab.commit_mutations(make_put(LOST_KEY, texts[LOST_KEY]))
        assert get_texts(lab.require_reply(None, "Scan", {"prefix": "south/"})) == texts
        wait_until(lambda: lab.get_status()["health"] == "HEALTH_OK", "the cluster is healthy")
        return False


run_script(check)
