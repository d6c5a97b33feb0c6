# ruff: noqa: ANN001, ANN201
"""K16, K17, K18: four independent faults of `twinstore import` and `export`. --control leaves out each trigger."""

import json
import signal
import subprocess
import time

from client_harness import IS_CONTROL, run_check, start_lab


def report_case(name, expected, actual):
    print(f"{name}\n  expected: {expected}\n  actual:   {actual}")
    return expected != actual


def check_export_replacement(lab):
    lab.import_records("state/plate/", 100000)
    path = lab.directory.parent / "plates.jsonl"
    export = subprocess.Popen(lab.make_cli_command("export", "state/", "--output", path), stdout=subprocess.DEVNULL)
    while not list(path.parent.glob("plates.jsonl*")) and export.poll() is None:
        time.sleep(0.001)
    # The pause stands for the duration of a large export.
    export.send_signal(signal.SIGSTOP)
    other_path = path.with_name("other.jsonl") if IS_CONTROL else path
    other_path.write_text("another job's file")
    export.send_signal(signal.SIGCONT)
    export.wait(60)
    return report_case(
        "K16: a file created during an export without --overwrite", "another job's file", other_path.read_text()[:40]
    )


def check_import_scope(lab):
    created = lab.run_cli("token", "create", "office17", "--role", "writer", "--prefix", "north/office17/", "--json")
    config_path = lab.write_config("office.json", token=json.loads(created.stdout)["token"])
    path = lab.directory.parent / "office.csv"
    rows = "".join(f"north/office17/{index},a\n" for index in range(1000))
    path.write_text(f"key,value\n{rows}{'nort' if IS_CONTROL else 'north'}/office71/1,a\n")
    process = lab.run_cli("import", path, config_path=config_path)
    print(process.stderr.strip())
    written_count = len(lab.run_cli("scan", "north/office17/").stdout.splitlines())
    return report_case(
        "K17: line 1002 is outside the token's prefix; (exit code, rows written)",
        (1, 0),
        (process.returncode, written_count),
    )


def check_repeated_fields(lab):
    path = lab.directory.parent / "fields.jsonl"
    field = "other" if IS_CONTROL else "key"
    path.write_text(f'{{"key":"south/a","value":{{"text":"a"}},"{field}":"south/b","value":{{"text":"b"}}}}\n')
    return report_case(
        "K17: a JSON row with two keys and two values; exit code", 1, lab.run_cli("import", path).returncode
    )


def check_import_rerun(lab):
    path = lab.directory.parent / "status.csv"
    path.write_text(f"key,value\nsouth/{'other' if IS_CONTROL else 'status'},valid\nsouth/status,revoked\n")
    records = []
    for _ in range(2):
        lab.run_cli("import", path, "--overwrite")
        records.append(lab.run_cli("get", "south/status").stdout.strip())
    return report_case("K18: a rerun with --overwrite and a duplicate key; the record and its version", *records)


def check_all_cases():
    with start_lab() as lab:
        return any(
            [
                check(lab)
                for check in (check_export_replacement, check_import_scope, check_repeated_fields, check_import_rerun)
            ]
        )


run_check(check_all_cases)
