"""The nodes' wall clocks are an hour ahead for a moment. A record is written later, and `--at` gets a time after that.

The restore must have the record, or be refused with a version that has it. With --control the clocks are never ahead.
"""

import contextlib
import re
import tempfile
import time
from datetime import UTC, datetime
from pathlib import Path

from lab_fixture import IS_CONTROL, Lab, describe_process, make_put, run_script, wait_until
from wall_clock_shim import WallClockShim

OFFSET_S = 0 if IS_CONTROL else 3600


def check_restore() -> bool:
    with contextlib.ExitStack() as stack:
        shim = WallClockShim(Path(stack.enter_context(tempfile.TemporaryDirectory())))
        with shim.preload_library():
            lab = stack.enter_context(Lab())

        def put_value(key: str, value: str) -> int:
            return int(lab.commit_mutations(make_put(key, value))["version"])

        lab.start_continuous_backup()
        shim.set_offset(OFFSET_S)
        wait_until(lambda: put_value("north/clock", "") > (time.time() + OFFSET_S / 2 - 1) * 1e6, "versions are ahead")
        shim.set_offset(0)
        lab.wait_until_restorable(put_value("north/licence", "valid"))
        # It outlasts the difference that the command allows between the two clocks.
        time.sleep(1.5)
        moment = datetime.now(UTC).isoformat()
        lab.wait_until_restorable(put_value("north/licence", "damaged"))
        result = lab.run_backup_command("restore", "--at", moment, "--existing", "replace")
        print(describe_process(result))
        if match := re.search(r"at version (\d+)", result.stderr):
            result = lab.run_backup_command("restore", "--at", match[1], "--existing", "replace")
        assert result.returncode == 0, describe_process(result)
        return lab.get_value("north/licence") != "valid"


run_script(check_restore)
