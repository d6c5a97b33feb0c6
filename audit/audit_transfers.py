"""Scenarios for the commands that move records: backup, restore, import, export and put."""

import base64
import itertools
import json
import random
import re
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit_contract import COMMITTED, call_method, make_commit
from audit_history import Json, Transaction, get_time
from audit_lab import SITES, Lab, run_command, run_lab_command
from audit_load import KEYSPACES
from audit_records import check_bank

# docs/architecture.md: a report's snapshot is at most the request's timeout plus 1 s old.
BACKUP_TIMEOUT_S = 10
BACKUP_STALENESS_S = BACKUP_TIMEOUT_S + 1
IMPORT_ROW_COUNT = 20_000
# Three backup chunks of 16 MiB.
LARGE_VALUE_COUNT, LARGE_VALUE_SIZE = 500, 100_000
SPECIAL_TEXTS = ["", " a ", "'", "'=1", "=1+1", "-5", "007", 'a,"b";\t|', "a\r\nb\n", "\r", "\0", "\ufeffZoë 😀", "\\n"]

Values = dict[str, Json]


def check_backup(records: list[Json], transactions: list[Transaction], start: float, end: float) -> Iterator[str]:
    """Checks a backup made in [start, end] by the bank's totals, and by the records that are never overwritten."""
    yield from (evidence for _, evidence in check_bank("the backup", records))
    values = {record["key"]: record["value"] for record in records}
    for transaction in transactions:
        puts = [entry for entry in transaction.request["mutations"] if re.search("/audit/[rb]/", entry["key"])]
        present_count = sum(values.get(entry["key"]) == entry["put"] for entry in puts)
        expected_counts = {0, len(puts)}
        if transaction.is_committed and transaction.replies[0].end < start - BACKUP_STALENESS_S:
            expected_counts = {len(puts)}
        elif (
            transaction.is_refused or transaction.start > end or (transaction.replies and not transaction.is_committed)
        ):
            expected_counts = {0}
        if present_count not in expected_counts:
            yield f"the backup has {present_count} records of {transaction.id}; expected one of {expected_counts}"


def restore_backups(lab_binary: Path, parent: Path, restores: Iterable[tuple[str | Path, ...]]) -> Iterator[list[Json]]:
    """Runs each `backup restore` in one new cluster with other volume counts, and yields the records after it."""
    directory, cli_binary = parent / "restored-lab", lab_binary.with_name("twinstore")
    config, export_path = ("--config", directory / "client.json"), directory / "export.jsonl"
    run_lab_command(lab_binary, directory, "up", "--nodes-per-site=2", "--disk-groups=2", "--volumes=3")
    try:
        for arguments in restores:
            run_command(cli_binary, "backup", "restore", *arguments, *config)
            run_command(cli_binary, "export", "--output", export_path, "--overwrite", *config)
            yield [json.loads(line) for line in export_path.read_text().splitlines()]
    finally:
        run_lab_command(lab_binary, directory, "down", "--destroy")


def back_up_under_faults(lab: Lab) -> None:
    """Parallel backups run back to back while North loses power; the slowest is restored into another cluster."""
    backups: list[tuple[float, float, Path]] = []

    def create_backup() -> None:
        start, directory = get_time(), lab.directory.with_name(f"backup-{len(backups)}")
        lab.run_cli_command("backup", "create", directory, "--timeout", str(BACKUP_TIMEOUT_S))
        backups.append((start, get_time(), directory))

    time.sleep(BACKUP_STALENESS_S + 3)
    run_across_fault(lab, "power-loss", "site:north", create_backup)
    for _, _, directory in backups:
        run_command(lab.cli_binary, "backup", "verify", directory)
    start, end, directory = max(backups, key=lambda backup: backup[1] - backup[0])
    (records,) = restore_backups(lab.binary, lab.directory.parent, [(directory,)])
    if differences := list(check_backup(records, lab.list_transactions(), start, end)):
        raise RuntimeError("; ".join(differences[:3]))
    lab.destroy_site("south")


def import_rows(lab: Lab, rows: list[tuple[str, Json]], *options: str, expected_code: int = 0) -> str:
    path = lab.directory.with_name("import.jsonl")
    path.write_text("".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in rows))
    output = lab.run_cli_command("import", path, *options, expected_code=expected_code)
    path.unlink()
    return output


def export_records(lab: Lab, prefix: str) -> list[Json]:
    output = lab.run_cli_command("export", prefix)
    return [json.loads(line) for line in output.split("\n") if line.startswith("{")]


def import_under_faults(lab: Lab) -> None:
    """Imports run back to back while North loses power; a repeated import must change no version."""
    prefix = "state/import/"
    rows: list[tuple[str, Json]] = []

    def import_new_rows() -> None:
        indexes = range(len(rows), len(rows) + IMPORT_ROW_COUNT)
        rows.extend((f"{prefix}{index:08}", {"text": f"row {index}"}) for index in indexes)
        import_rows(lab, rows[-IMPORT_ROW_COUNT:])

    run_across_fault(lab, "power-loss", "site:north", import_new_rows)
    records = export_records(lab, prefix)
    if [(record["key"], record["value"]) for record in records] != rows:
        raise RuntimeError(f"the {len(records)} exported records differ from the {len(rows)} imported rows")
    import_rows(lab, rows[-IMPORT_ROW_COUNT:])
    lab.destroy_site("south")
    if export_records(lab, prefix) != records:
        raise RuntimeError("the records changed after a repeated import and the loss of South")
    lab.figures["imported_rows"] = len(rows)


def export_values(lab: Lab, prefix: str) -> Values:
    return {record["key"]: record["value"] for record in export_records(lab, prefix)}


def expect_values(lab: Lab, prefix: str, expected_values: Values, step: str) -> None:
    values = export_values(lab, prefix)
    if keys := [key for key in values | expected_values if values.get(key) != expected_values.get(key)]:
        value, expected_value = (str(source.get(keys[0]))[:60] for source in (values, expected_values))
        raise RuntimeError(f"after {step}, {len(keys)} records differ; {keys[0]!r} is {value}, not {expected_value}")


def commit_values(lab: Lab, values: Values, deleted_keys: list[str]) -> None:
    puts = [{"key": key, "put": value} for key, value in values.items()]
    request = make_commit(*puts, *({"key": key, "delete": {}} for key in deleted_keys))
    response = call_method(lab.cluster, "Commit", request, lab.cluster.token)
    if response.get("outcome") != COMMITTED:
        raise RuntimeError(f"a commit of {len(request['mutations'])} mutations got {response}; expected {COMMITTED}")


def run_across_fault(lab: Lab, action: str, target: str, function: Callable[[], object]) -> None:
    """Repeats `function` from 1 s before the fault until 3 s into it."""

    def repeat_function(deadline: float) -> None:
        while get_time() < deadline:
            function()

    lab.wait_until_healthy()
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_function, get_time() + 4)
        time.sleep(1)
        lab.apply_fault(action, target)
        future.result()


def interrupt_backup(lab: Lab, directory: Path, prefix: str) -> None:
    """Kills `backup create` after its first chunk."""
    options = ("--partitions", "1", "--config", lab.directory / "client.json")
    with subprocess.Popen(
        [lab.cli_binary, "backup", "create", directory, prefix, *options], stderr=subprocess.DEVNULL
    ) as process:
        while process.poll() is None and not any(directory.glob("base-*/0000-*[0-9]")):
            time.sleep(0.002)
        process.kill()
    run_command(lab.cli_binary, "backup", "verify", directory, expected_code=1)


def restore_under_faults(lab: Lab) -> None:
    """A killed backup resumes after a failover; it is restored in each --existing mode, across faults, and damaged."""
    prefix, directory = "state/restore/", lab.directory.with_name("backup")
    values = {f"{prefix}small/{index}": {"integer": str(index)} for index in range(IMPORT_ROW_COUNT)}
    for index in range(LARGE_VALUE_COUNT):
        values[f"{prefix}large/{index}"] = {"data": base64.b64encode(random.randbytes(LARGE_VALUE_SIZE)).decode()}
    import_rows(lab, list(values.items()))
    small_keys = [key for key in values if "/small/" in key]
    changes = {key: {"text": "changed"} for key in [*small_keys[::10], min(values), max(values), prefix + "new"]}
    deleted_keys = [key for key in small_keys[1::10] if key not in changes]
    changed_values = {key: value for key, value in (values | changes).items() if key not in set(deleted_keys)}

    interrupt_backup(lab, directory, prefix)
    commit_values(lab, changes, deleted_keys)
    with lab.hold_fault("power-loss", "site:north", duration_s=2):
        lab.run_cli_command("backup", "create", directory, prefix)
    lab.run_cli_command("backup", "restore", directory, expected_code=2)
    expect_values(lab, prefix, changed_values, "a refused restore")
    lab.run_cli_command("backup", "restore", directory, "--existing", "keep")
    expect_values(lab, prefix, values | changes, "restore --existing keep")

    def replace_changes() -> None:
        commit_values(lab, changes, deleted_keys)
        lab.run_cli_command("backup", "restore", directory, "--existing", "replace")

    for fault in (("power-loss", "site:south"), ("cut", "link")):
        run_across_fault(lab, *fault, replace_changes)
        expect_values(lab, prefix, values, f"restore --existing replace during {fault}")

    commit_values(lab, changes, deleted_keys)
    chunk_path = max(directory.glob("base-*/*[0-9]"))
    chunk_path.write_bytes(chunk_path.read_bytes()[:-1] + b"?")
    run_command(lab.cli_binary, "backup", "verify", directory, expected_code=1)
    lab.run_cli_command("backup", "restore", directory, "--existing", "replace", expected_code=1)
    lab.destroy_site("north")
    expect_values(lab, prefix, changed_values, "a restore of a damaged backup")


def import_repeated_keys(lab: Lab) -> None:
    """Files that repeat keys are imported across faults; special values survive CSV; a bad row writes nothing."""
    prefix, round_numbers = "state/repeated/", itertools.count()

    def import_round() -> None:
        round_prefix = f"{prefix}{next(round_numbers)}/"
        rows = [
            (f"{round_prefix}{random.randrange(3000)}", {"integer": str(index)}) for index in range(IMPORT_ROW_COUNT)
        ]
        import_rows(lab, rows, expected_code=2)
        expect_values(lab, round_prefix, dict(reversed(rows)), "an import in which the first row wins")
        import_rows(lab, rows, "--overwrite")
        expect_values(lab, round_prefix, dict(rows), "an import in which the last row wins")

    for fault in (("pause", "node:north-02"), ("cut", "link"), ("power-loss", "site:south")):
        run_across_fault(lab, *fault, import_round)

    prefix, path = "north/special/", lab.directory.with_name("special.csv")
    values: Values = {f"{prefix}{text}.": {"text": text} for text in SPECIAL_TEXTS}
    values |= {f"{prefix}{number}": {"integer": str(number)} for number in (0, -(2**63), 2**63 - 1)}
    values |= {f"{prefix}data{text}": {"data": text} for text in ("", "++//", "AA==")}
    import_rows(lab, [*values.items(), (prefix + "bad", {"integer": "x"})], expected_code=1)
    expect_values(lab, prefix, {}, "an import with a bad row")
    import_rows(lab, list(values.items()))
    for delimiter in (",", ";", "|", "tab"):
        lab.run_cli_command("export", prefix, "--output", path, "--overwrite", "--delimiter", delimiter)
        commit_values(lab, {}, list(values))
        lab.run_cli_command("import", path)
        expect_values(lab, prefix, values, f"a CSV export and import with delimiter {delimiter!r}")
    lab.destroy_site("north")


def commit_by_command(lab: Lab) -> None:
    """`twinstore commit` runs with short timeouts across faults; its exit codes must match what was applied, once."""
    exit_codes: dict[str, int] = {}

    def increment_new_records(index: int) -> None:
        name = random.randbytes(8).hex()
        request = make_commit(*({"key": f"{space}/command/{name}", "add": {"delta": "1"}} for space in KEYSPACES))
        options = ("--timeout", random.choice(["0.1", "0.4", "1.5"]), "--home-site", SITES[index % 2])
        command: list[str | Path] = [lab.cli_binary, "commit", "-", *options, "--config", lab.directory / "client.json"]
        process = subprocess.run(command, input=json.dumps(request), text=True, capture_output=True, check=False)
        exit_codes[name] = process.returncode

    with ThreadPoolExecutor(8) as executor:
        for fault in (("pause", "site:north"), ("cut", "link"), ("power-loss", "site:south"), ("hang", "site:north")):
            run_across_fault(lab, *fault, lambda: list(executor.map(increment_new_records, range(24))))
    lab.destroy_site("south")
    values = [export_values(lab, f"{keyspace}/command/") for keyspace in KEYSPACES]
    applied, absent = [{"integer": "1"}] * len(KEYSPACES), [None] * len(KEYSPACES)
    for name, exit_code in exit_codes.items():
        found = [records.get(f"{keyspace}/command/{name}") for keyspace, records in zip(KEYSPACES, values, strict=True)]
        if not ((found == applied and exit_code in (0, 3)) or (found == absent and exit_code in (1, 3))):
            raise RuntimeError(f"the commit of {name} exited with {exit_code}, and its records are {found}")
    lab.figures["exit_codes"] = dict(Counter(exit_codes.values()))
