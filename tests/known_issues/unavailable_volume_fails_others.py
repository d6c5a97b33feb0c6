# ruff: noqa: ANN201
"""B11, G17: with one of four volumes unavailable, a quarter of the commits to a healthy volume fail.

--control fails only one of that volume's two disks.
"""

from concurrent.futures import ThreadPoolExecutor

from lab_fixture import Lab, generate_names, make_commit, make_put, run_script
from unavailable_volume import LAB_OPTIONS, VOLUME_COUNT, fail_one_volume

COMMIT_COUNT = 100


def check_other_commits():
    with Lab(LAB_OPTIONS) as lab, ThreadPoolExecutor(8) as executor:
        keys = generate_names("north/record/", (fail_one_volume(lab) + 1) % VOLUME_COUNT, VOLUME_COUNT)
        requests = [make_commit(make_put(next(keys), 1)) for _ in range(COMMIT_COUNT)]
        replies = executor.map(lambda request: lab.send_request("north-01", "Commit", request), requests)
        failures = [reply for reply in replies if reply.code != "ok"]
        print(f"failed commits to a healthy volume: expected 0, actual {len(failures)} of {COMMIT_COUNT}")
        for reply in failures[:1]:
            print(f"  {reply}; is_not_applied={reply.is_not_applied}")
        return bool(failures)


run_script(check_other_commits)
