#!/usr/bin/env python3
"""Write the topology, configuration and certificates of a benchmark cluster on separate machines."""

import argparse
import subprocess
import tempfile
from pathlib import Path

CONTROLLERS = {"north-c1": "north", "north-c2": "north", "south-c1": "south", "south-c2": "south", "witness": "witness"}


def format_topology(arguments: argparse.Namespace) -> str:
    disks = [f"d{index + 1:02}" for index in range(arguments.disks_per_machine)]
    lines = ["version = 1", 'sites = ["north", "south"]', f"disk_groups_per_site = {arguments.disk_groups}"]
    lines += arguments.setting
    for site, hosts in (("north", arguments.north), ("south", arguments.south)):
        for index, host in enumerate(hosts):
            lines += ["[[machines]]", f"cores = {arguments.cores}"] if arguments.cores else ["[[nodes]]"]
            lines += [f'name = "{site}-{index + 1:02}"', f'site = "{site}"', f"disks = {disks}"]
            lines += [f'peer_address = "{host}:7400"', f'client_address = "{host}:7443"']
    for index, ((name, site), host) in enumerate(zip(CONTROLLERS.items(), arguments.controllers, strict=True)):
        port = 7500 + 10 * index
        lines += ["[[controllers]]", f'name = "{name}"', f'site = "{site}"', f'peer_address = "{host}:{port}"']
        lines += [f'etcd_peer_address = "{host}:{port + 1}"', f'etcd_client_address = "127.0.0.1:{port + 2}"']
    return "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--twinstore", default="twinstore", help="the program that runs init")
    parser.add_argument("--north", nargs="+", required=True, metavar="HOST")
    parser.add_argument("--south", nargs="+", required=True, metavar="HOST")
    parser.add_argument("--controllers", nargs=5, required=True, metavar="HOST", help=", ".join(CONTROLLERS))
    parser.add_argument("--disks-per-machine", type=int, default=12)
    parser.add_argument("--cores", type=int, help="each machine runs the default nodes for this many; if unset, one")
    parser.add_argument("--disk-groups", type=int, default=4, help="per site")
    parser.add_argument("--setting", action="append", default=[], help="such as 'storage.cache_mib = 4096'")
    parser.add_argument("--output", type=Path, required=True, help="the cluster directory; copy it to every machine")
    arguments = parser.parse_args()
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as topology:
        print(format_topology(arguments), file=topology, flush=True)
        subprocess.run([arguments.twinstore, "init", topology.name, "--output", arguments.output], check=True)


if __name__ == "__main__":
    main()
