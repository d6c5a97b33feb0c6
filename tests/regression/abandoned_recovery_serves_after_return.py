"""Each site recovers alone, the later one with a wall clock that is behind. Only one may then commit (LD9)."""

import tempfile
from pathlib import Path

from conflicting_recovery_fences_kept_site import KEY, OPTIONS, TIMEOUT_S, create_conflict
from lab_fixture import Lab, make_commit, make_put, poll_until, run_script
from wall_clock_shim import WallClockShim


def check_commits(south_fault: str = "kill") -> bool:
    with tempfile.TemporaryDirectory() as directory:
        shim = WallClockShim(Path(directory))
        with shim.preload_library(), Lab(OPTIONS, retry_s=TIMEOUT_S) as lab:
            create_conflict(lab, shim, south_fault)

            def has_two_histories() -> bool:
                nodes = ("north-01", "south-01")
                codes = [lab.send_request(node, "Commit", make_commit(make_put(KEY, node))).code for node in nodes]
                return codes == ["ok", "ok"] and all(lab.get_value(KEY, node) == node for node in nodes)

            if poll_until(has_two_histories, 30):
                return True
            # The site that never stopped is the one that serves.
            lab.commit_mutations(make_put(KEY, "kept"), node="north-01", retry_s=TIMEOUT_S)
            return False


if __name__ == "__main__":
    run_script(check_commits)
