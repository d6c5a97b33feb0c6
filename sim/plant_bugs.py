#!/usr/bin/env python3
"""Plants each bug of planted_bugs.toml in a scratch copy of the sources, and requires that it is caught."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
SCRATCH = ROOT / "build" / "planted-bugs"
MAX_FINDING_LENGTH = 110
MAX_LISTED_TEST_COUNT = 6


def run_command(*command: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        command, cwd=SCRATCH, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False
    )


def run_build_step(*command: str) -> None:
    result = run_command(*command)
    if result.returncode != 0:
        sys.exit(f"{' '.join(command)} failed in {SCRATCH}:\n{result.stdout[-4000:]}")


def copy_sources() -> None:
    shutil.rmtree(SCRATCH, ignore_errors=True)
    shutil.copytree(ROOT, SCRATCH, ignore=shutil.ignore_patterns("build", "node_modules", ".*"))
    run_build_step("cmake", "--preset", "release")


def apply_edit(edit: dict[str, str]) -> None:
    path = SCRATCH / edit["file"]
    pattern = r"\s+".join(re.escape(word) for word in edit["old"].split())
    text, count = re.subn(pattern, lambda _: edit["new"], path.read_text())
    if count != 1:
        sys.exit(f"{edit['file']} has {count} occurrences of {edit['old']!r}; expected 1")
    path.write_text(text)


def restore_files(edits: list[dict[str, str]]) -> None:
    for edit in edits:
        shutil.copyfile(ROOT / edit["file"], SCRATCH / edit["file"])


def find_failures(seed_count: int, job_count: int) -> list[str]:
    """Builds the scratch copy, and describes the first failing seed and the failing scripted tests."""
    run_build_step("ninja", "-C", "build/release", f"-j{job_count}", "twinstore-sim", "sim_test")
    failures = []
    seeds = run_command(
        "build/release/bin/twinstore-sim",
        "run",
        f"--seeds={seed_count}",
        f"--jobs={job_count}",
        "--max-failures=1",
    )
    if seeds.returncode != 0:
        failures.append(seeds.stdout.splitlines()[0][:MAX_FINDING_LENGTH])
    tests = run_command("build/release/bin/sim_test", "--gtest_brief=1", "--gtest_filter=-Simulator.*")
    if tests.returncode != 0:
        names = re.findall(r"\[  FAILED  \] [\w/]+\.(\w+)", tests.stdout)
        listed_names = ", ".join(names[:MAX_LISTED_TEST_COUNT])
        failures.append(f"{len(names)} scripted tests: {listed_names}" if names else "a scripted test aborted")
    return failures


def main() -> int:
    bugs = tomllib.loads((ROOT / "sim" / "planted_bugs.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help=f"default: all of {', '.join(bugs)}")
    parser.add_argument("--seeds", type=int, default=500, help="seeds per bug, at most (default: 500)")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    names = arguments.names or list(bugs)
    if unknown_names := [name for name in names if name not in bugs]:
        parser.error(f"unknown bugs: {', '.join(unknown_names)}")

    copy_sources()
    if failures := find_failures(arguments.seeds, arguments.jobs):
        sys.exit(f"the unchanged sources fail: {'; '.join(failures)}")
    caught_count = 0
    for name in names:
        for edit in bugs[name]:
            apply_edit(edit)
        failures = find_failures(arguments.seeds, arguments.jobs)
        restore_files(bugs[name])
        caught_count += bool(failures)
        print(f"{name}: {'caught' if failures else 'MISSED'}", *failures, sep="\n    ", flush=True)
    shutil.rmtree(SCRATCH)
    print(f"{caught_count} of {len(names)} planted bugs were caught")
    return 0 if caught_count == len(names) else 1


if __name__ == "__main__":
    sys.exit(main())
