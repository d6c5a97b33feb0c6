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
# Several processes may each plant some of the bugs.
SCRATCH = ROOT / "build" / f"planted-bugs-{os.getpid()}"
MAX_FINDING_LENGTH = 110
ALL_TESTS = "-Simulator.*"
# kFirstExactlyOnceSeed of seed.h.
FIRST_EXACTLY_ONCE_SEED = 1_000_000


def run_command(*command: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        command, cwd=SCRATCH, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False
    )


def run_build_step(*command: str) -> None:
    result = run_command(*command)
    if result.returncode != 0:
        sys.exit(f"{' '.join(command)} failed in {SCRATCH}:\n{result.stdout[-4000:]}")


def copy_sources() -> None:
    shutil.copytree(ROOT, SCRATCH, ignore=shutil.ignore_patterns("build", "node_modules", ".*"))
    run_build_step("cmake", "--preset", "release", "-DTWINSTORE_LTO=OFF")


def make_pattern(edit: dict[str, str]) -> re.Pattern[str]:
    return re.compile(r"\s+".join(re.escape(word) for word in edit["old"].split()))


def find_mismatch(edit: dict[str, str]) -> str | None:
    path = ROOT / edit["file"]
    count = len(make_pattern(edit).findall(path.read_text())) if path.exists() else 0
    return None if count == 1 else f"{edit['file']} has {count} occurrences of {edit['old']!r}; expected 1"


def apply_edit(edit: dict[str, str]) -> None:
    path = SCRATCH / edit["file"]
    path.write_text(make_pattern(edit).sub(lambda _: edit["new"], path.read_text()))


def find_failing_seed(seed_count: int, job_count: int) -> str | None:
    run_build_step("ninja", "-C", "build/release", f"-j{job_count}", "twinstore-sim")
    options = ("--max-failures=1", f"--seeds={seed_count}", f"--jobs={job_count}")
    for first_seed in (FIRST_EXACTLY_ONCE_SEED, 1):
        seeds = run_command("build/release/bin/twinstore-sim", "run", f"--first-seed={first_seed}", *options)
        if seeds.returncode != 0:
            return seeds.stdout.splitlines()[0][:MAX_FINDING_LENGTH]
    return None


def find_failing_test(test_filter: str, job_count: int) -> str | None:
    run_build_step("ninja", "-C", "build/release", f"-j{job_count}", "sim_test")
    tests = run_command("build/release/bin/sim_test", "--gtest_fail_fast", f"--gtest_filter={test_filter}")
    if tests.returncode == 0:
        return None
    failed_names: list[str] = re.findall(r"\[  FAILED  \] ([\w/]+\.[\w/]+)", tests.stdout)
    started_names: list[str] = re.findall(r"\[ RUN +\] (\S+)", tests.stdout)
    return failed_names[0] if failed_names else "an abort in " + started_names[-1]


def find_failure(test_filter: str | None, seed_count: int, job_count: int) -> str | None:
    """Builds the scratch copy, and describes the first failing seed or scripted test."""
    if test_filter:
        return find_failing_test(test_filter, job_count)
    return find_failing_seed(seed_count, job_count) or find_failing_test(ALL_TESTS, job_count)


def main() -> int:
    bugs = tomllib.loads((ROOT / "sim" / "planted_bugs.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help=f"default: all of {', '.join(bugs)}")
    parser.add_argument("--seeds", type=int, default=500, help="seeds per bug and workload, at most (default: 500)")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--check", action="store_true", help="only require that every edit matches the source")
    arguments = parser.parse_args()
    names = arguments.names or list(bugs)
    if unknown_names := [name for name in names if name not in bugs]:
        parser.error(f"unknown bugs: {', '.join(unknown_names)}")

    if mismatches := [f"{name}: {text}" for name in names for edit in bugs[name] if (text := find_mismatch(edit))]:
        sys.exit("\n".join(mismatches))
    if arguments.check:
        return 0

    copy_sources()
    if failure := find_failure(None, arguments.seeds, arguments.jobs):
        sys.exit(f"the unchanged sources fail: {failure}")
    caught_count = 0
    for name in names:
        originals = {edit["file"]: (SCRATCH / edit["file"]).read_text() for edit in bugs[name]}
        for edit in bugs[name]:
            apply_edit(edit)
        failure = find_failure(bugs[name][0].get("tests"), arguments.seeds, arguments.jobs)
        for file, text in originals.items():
            (SCRATCH / file).write_text(text)
        caught_count += failure is not None
        print(f"{name}: {f'caught by {failure}' if failure else 'MISSED'}", flush=True)
    shutil.rmtree(SCRATCH)
    print(f"{caught_count} of {len(names)} planted bugs were caught")
    return 0 if caught_count == len(names) else 1


if __name__ == "__main__":
    sys.exit(main())
