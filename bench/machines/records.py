"""The files that the measuring scripts write and report_time.py reads: one JSON object per line.

Each has a `kind`. Times are wall-clock seconds, so the machines' clocks must agree.
"""

import gzip
import json
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

Record = dict[str, Any]


def append_record(path: Path, kind: str, **fields: object) -> None:
    with path.open("a") as file:
        print(json.dumps({"kind": kind, **fields}, separators=(",", ":")), file=file)


def read_records(directory: Path) -> dict[str, list[Record]]:
    """Return the records of every *.jsonl and *.jsonl.gz file under `directory`, by kind."""
    records = defaultdict(list)
    for path in sorted(directory.rglob("*.jsonl*")):
        content = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
        # A file that was copied while it was written may end within a line.
        for line in content.split(b"\n")[:-1]:
            record = json.loads(line)
            records[record["kind"]].append(record)
    return records


def sleep_until(wall_time: float) -> None:
    time.sleep(max(0, wall_time - time.time()))
