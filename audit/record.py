#!/usr/bin/env python3
"""Audits a cluster whose faults are injected by other means. The cluster must start without audit records.

Run `load`, once or several times, while injecting faults; describe each with `window`; then `read-back` and `check`.
"""

import argparse
import signal
import sys
from pathlib import Path

from audit_backups import record_restores
from audit_check import check_history
from audit_client import Cluster
from audit_feed import drain_feeds, make_feed_workers
from audit_history import Recorder, Window, read_history
from audit_hot_keys import make_hot_workers
from audit_load import make_office_workers, read_back, run_workers
from audit_service import make_probe_workers
from audit_shared_ids import make_shared_id_workers


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path, help="the history file, which is appended to")
    commands = parser.add_subparsers(dest="command", required=True)
    load = commands.add_parser("load", help="send load until --duration, SIGINT or SIGTERM")
    load.add_argument("--duration", type=float, default=60, help="seconds")
    load.add_argument("--offices", type=int, default=8, help="concurrent office clients per site")
    load.add_argument("--hot-writers", type=int, default=4, help="concurrent writers of hot keys per site")
    load.add_argument("--think-time", type=float, default=0.03, help="mean seconds between an office's operations")
    for command in (load, commands.add_parser("read-back", help="resolve unknown outcomes and read every key")):
        command.add_argument("--config", type=Path, required=True, help="the cluster's client.json")
    window = commands.add_parser("window", help="record an interval in which a fault was in force")
    window.add_argument("description")
    window.add_argument("start", type=float, help="seconds since 1970")
    window.add_argument("end", type=float, help="seconds since 1970")
    window.add_argument("--down-disks", nargs="+", default=[], help="name prefixes of disks without a working copy")
    window.add_argument("--silent-nodes", nargs="+", default=[], help="name prefixes of nodes that cannot reply")
    window.add_argument("--single-site", action="store_true", dest="is_single_site", help="no write reaches both sites")
    window.add_argument("--outage", action="store_true", dest="is_outage", help="the service may stop")
    window.add_argument("--slow-node", default="", help="the node that status must name as slow")
    restore = commands.add_parser("restore", help="restore moments of a continuous backup into a local lab")
    restore.add_argument("location", type=Path, help="the directory of `twinstore backup follow`")
    restore.add_argument("--key-file", type=Path, required=True, help="the backup's key")
    restore.add_argument("--lab-binary", type=Path, required=True, help="path of twinstore-lab")
    commands.add_parser("check", help="check the history; exit with 1 on a violation")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    if options.command == "check":
        verdict = check_history(read_history(options.history))
        print(verdict.format_text(str(options.history)))
        return 1 if verdict.violations else 0
    recorder = Recorder(options.history)
    if options.command == "window":
        recorder.append_entry(Window(**{name: getattr(options, name) for name in Window.__dataclass_fields__}))
    elif options.command == "read-back":
        cluster = Cluster(options.config, recorder)
        read_back(cluster)
        drain_feeds(cluster)
    elif options.command == "restore":
        record_restores(options.lab_binary, options.location, options.key_file, recorder)
    else:
        stop_signals = {signal.SIGINT, signal.SIGTERM}
        signal.pthread_sigmask(signal.SIG_BLOCK, stop_signals)
        cluster = Cluster(options.config, recorder)
        workers = make_office_workers(cluster, options.offices, options.think_time) + make_probe_workers(cluster)
        workers += make_feed_workers(cluster) + make_shared_id_workers(cluster)
        with run_workers(workers + make_hot_workers(cluster, options.hot_writers, options.think_time)):
            signal.sigtimedwait(stop_signals, options.duration)
    return 0


if __name__ == "__main__":
    sys.exit(main())
