#!/usr/bin/env python3
"""Runs the audit's fault scenarios on local labs and checks each history. Exits with 0 only if all promises hold."""

import argparse
import itertools
import shutil
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from audit_check import Verdict, check_history
from audit_client import Cluster
from audit_durability import SCRUB_INTERVAL_S
from audit_feed import drain_feeds, make_feed_workers
from audit_history import Recorder, read_history
from audit_hot_keys import make_hot_workers
from audit_lab import Lab, list_failed_assertions, run_lab_command
from audit_load import make_bulk_workers, make_office_workers, read_back, run_workers
from audit_scenarios import SCENARIOS
from audit_service import make_probe_workers
from audit_shared_ids import make_shared_id_workers

LAB_OPTIONS = "--nodes-per-site 4 --disks-per-node 2 --disk-groups 4 --volumes 8 --link-mbit 200"
SMALL_STORAGE_OPTIONS = (
    f"--write-buffer-mib 4 --cache-mib 2 --log-retention-mib 4 --scrub-interval-s {SCRUB_INTERVAL_S}"
)
# The promises that still apply after an operator has accepted a loss of writes.
SERVICE_PROMISES = ("explicit-refusal", "honest-status", "counter-status", "counter-gap")


def run_scenario(name: str, copies_per_site: int, seed: int, directory: Path, options: argparse.Namespace) -> Verdict:
    """Keeps `directory`, with the history and the process logs, only if a promise is violated."""
    lab_directory, history_path = directory / "lab", directory / "history.jsonl"
    directory.mkdir()
    start = time.monotonic()
    is_storage_small = options.small_storage or name == "random-damage"
    errors = []
    lab = None
    try:
        lab_options = [*LAB_OPTIONS.split(), "--disk-mode", options.disk_mode, f"--copies-per-site={copies_per_site}"]
        lab_options += SMALL_STORAGE_OPTIONS.split() if is_storage_small else []
        run_lab_command(options.lab_binary, lab_directory, "up", *lab_options, f"--link-rtt-ms={options.link_rtt_ms}")
        cluster = Cluster(lab_directory / "client.json", Recorder(history_path))
        lab = Lab(options.lab_binary, lab_directory, cluster, copies_per_site, seed)
        workers = make_office_workers(cluster, options.offices, options.think_time)
        workers += make_probe_workers(cluster) + make_feed_workers(cluster) + make_shared_id_workers(cluster)
        workers += make_bulk_workers(lab_directory / "client.json") if is_storage_small else []
        with run_workers(workers + make_hot_workers(cluster, options.hot_writers, options.think_time)):
            time.sleep(2)
            try:
                SCENARIOS[name](lab)
            except (RuntimeError, TimeoutError) as error:
                errors.append(str(error))
            lab.wait_for_commits()
        read_back(cluster)
        drain_feeds(cluster, lab.declare_destroyed_site_lost)
    except (RuntimeError, TimeoutError) as error:
        errors.append(str(error))
    finally:
        if lab:
            lab.finish_scenario()
        for log_path in lab_directory.glob("*/*log"):
            shutil.copy(log_path, directory / f"{log_path.parent.name}.{log_path.name}")
        if (lab_directory / "client.json").exists():
            run_lab_command(options.lab_binary, lab_directory, "down", "--destroy")
    verdict = check_history(read_history(history_path)) if lab else Verdict({}, {})
    if lab and lab.is_loss_accepted:
        verdict.violations = {name: lines for name, lines in verdict.violations.items() if name in SERVICE_PROMISES}
    if is_storage_small or (lab and lab.has_short_logs):
        # A log of 4 MiB holds only seconds of the load.
        verdict.violations.pop("feed-retention", None)
    if assertions := list_failed_assertions(directory):
        verdict.violations["no-crash"] = assertions
    if errors:
        verdict.violations["scenario-finishes"] = errors
    verdict.figures |= lab.figures if lab else {}
    verdict.figures["duration_s"] = round(time.monotonic() - start)
    if not verdict.violations and not options.keep:
        shutil.rmtree(directory)
    return verdict


def parse_options(arguments: list[str]) -> argparse.Namespace:
    scenario_help = "\n".join(f"  {name:19} {scenario.__doc__}" for name, scenario in SCENARIOS.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=f"scenarios:\n{scenario_help}", formatter_class=argparse.RawTextHelpFormatter
    )
    default_binary = Path(__file__).resolve().parents[1] / "build/release/bin/twinstore-lab"
    parser.add_argument("--lab-binary", type=Path, default=default_binary, help="path of twinstore-lab")
    parser.add_argument("--scenario", nargs="+", choices=SCENARIOS, default=list(SCENARIOS), metavar="NAME")
    parser.add_argument("--copies-per-site", nargs="+", type=int, choices=(1, 2), default=[1, 2])
    parser.add_argument("--seed", nargs="+", type=int, default=[1], help="one run of each random scenario per seed")
    parser.add_argument("--jobs", type=int, default=6, help="labs at once; each uses about 2 cores (default 6)")
    parser.add_argument("--offices", type=int, default=8, help="concurrent office clients per site (default 8)")
    parser.add_argument("--hot-writers", type=int, default=4, help="writers of hot keys per site (default 4)")
    parser.add_argument("--link-rtt-ms", type=int, default=2, help="round trip of the inter-site link (default 2)")
    parser.add_argument("--think-time", type=float, default=0.03, help="mean seconds between an office's operations")
    parser.add_argument("--disk-mode", choices=("real", "modelled"), default="real")
    parser.add_argument(
        "--small-storage",
        action="store_true",
        help="use 4 MiB write buffers and logs, scrub every 10 s and also write large values,\n"
        "so that flushes, log trimming and snapshot transfers overlap the faults",
    )
    parser.add_argument("--keep", action="store_true", help="also keep the histories and logs of passed scenarios")
    return parser.parse_args(arguments)


def main() -> int:
    options = parse_options(sys.argv[1:])
    output_directory = Path(tempfile.mkdtemp(prefix="twinstore-audit-"))
    failure_count = 0
    with ProcessPoolExecutor(options.jobs) as executor:
        futures = {}
        for name, copies in itertools.product(options.scenario, options.copies_per_site):
            for seed in options.seed if name.startswith("random") else [0]:
                label = f"{name}.copies{copies}" + (f".seed{seed}" if name.startswith("random") else "")
                futures[executor.submit(run_scenario, name, copies, seed, output_directory / label, options)] = label
        for future in as_completed(futures):
            print(future.result().format_text(futures[future]), flush=True)
            failure_count += bool(future.result().violations)
    print(f"{len(futures) - failure_count} of {len(futures)} scenarios passed")
    if any(output_directory.iterdir()):
        print(f"Histories and logs: {output_directory}")
    else:
        output_directory.rmdir()
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
