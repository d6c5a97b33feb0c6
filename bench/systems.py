"""Starts each system under test on loopback, with TLS on every connection and real syncs."""

import json
import os
import shutil
import signal
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from processes import (
    BenchError,
    allocate_ports,
    pin_command,
    read_process_files,
    run_command,
    start_process,
    wait_until,
)


@dataclass
class Environment:
    """What every system of one run shares."""

    binary_directory: Path
    postgresql_directory: Path
    server_cores: list[int]
    link_cores: list[int]
    link_rtt_ms: float
    # Twinstore's and PostgreSQL's copies of each record: 2 or 4.
    copy_count: int
    lab_arguments: list[str]
    wal_segment_count: int
    # Half of the clients are at each site, and cross the link to reach the other's servers.
    has_clients_at_both_sites: bool = False
    # Lines for postgresql.conf that override POSTGRESQL_SETTINGS.
    postgresql_settings: list[str] = field(default_factory=list)
    # The directory of twinstore-bench, if it is not `binary_directory`.
    generator_directory: Path | None = None

    def get_bench_program(self) -> Path:
        return (self.generator_directory or self.binary_directory) / "twinstore-bench"


@dataclass
class Deployment:
    """A running system."""

    # The arguments of `twinstore-bench load` that follow the system's name.
    load_arguments: list[str]
    # These processes and their descendants count as server CPU. The link emulator does not.
    server_pids: list[int]
    link_pids: list[int]
    finish_preload: Callable[[], object] = lambda: None


def create_certificate(directory: Path) -> tuple[Path, Path]:
    """Return the paths of a new self-signed certificate for 127.0.0.1 and of its key."""
    certificate, key = directory / "certificate.pem", directory / "key.pem"
    options = "req -x509 -nodes -days 1 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN=bench"
    run_command(
        ["openssl", *options.split(), "-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key]
    )
    return certificate, key


def start_link(
    stack: ExitStack, directory: Path, environment: Environment, ports: list[int]
) -> tuple[list[int], list[int]]:
    """Return, for each of `ports`, the port through which the other site reaches it; and the relay's pid, if any."""
    if environment.link_rtt_ms == 0:
        return ports, []
    relay_ports = allocate_ports(len(ports))
    command: list[object] = [environment.get_bench_program(), "link"]
    command += ["--state-file", directory / "link", "--rtt-ms", environment.link_rtt_ms]
    for relay_port, port in zip(relay_ports, ports, strict=True):
        command += ["--route", relay_port, port]
    pid = start_process(stack, pin_command(environment.link_cores, command), directory / "link.log", signal.SIGKILL)
    return relay_ports, [pid]


def place_twinstore_clients(
    stack: ExitStack, directory: Path, environment: Environment, config_path: Path
) -> tuple[list[str], list[int]]:
    """Return the generator's arguments for clients at both sites, and the pid of their relay, if any."""
    config = json.loads(config_path.read_text())
    arguments = []
    for site in config["sites"]:
        site_path = config_path.with_name(f"client-{site}.json")
        site_path.write_text(json.dumps(config | {"home_site": site}))
        arguments.append(str(site_path))
    urls = [url for site_urls in config["sites"].values() for url in site_urls]
    relay_ports, pids = start_link(stack, directory, environment, [int(url.rpartition(":")[2]) for url in urls])
    for url, port in zip(urls, relay_ports, strict=True):
        arguments += ["--relay", url, f"https://127.0.0.1:{port}"]
    return arguments, pids


def start_twinstore(stack: ExitStack, directory: Path, environment: Environment) -> Deployment:
    lab = environment.binary_directory / "twinstore-lab"
    lab_directory = directory / "lab"
    command: list[object] = [lab, "up", "--dir", lab_directory, "--disk-mode", "real"]
    command += [
        "--copies-per-site",
        environment.copy_count // 2,
        "--link-mbit",
        0,
        "--link-rtt-ms",
        environment.link_rtt_ms,
    ]
    if environment.link_rtt_ms == 0:
        command.append("--bypass-link")
    stack.callback(lambda: lab_directory.exists() and run_command([lab, "down", "--dir", lab_directory]))
    run_command(pin_command(environment.server_cores, command + list(environment.lab_arguments)))

    server_pids, link_pids = [], []
    for pid, command_line in read_process_files("cmdline").items():
        if str(lab_directory) not in command_line:
            continue
        if Path(command_line.split("\0")[0]).name == lab.name:
            run_command(
                ["taskset", "--all-tasks", "--cpu-list", "--pid", ",".join(map(str, environment.link_cores)), pid]
            )
            link_pids.append(pid)
        else:
            server_pids.append(pid)
    if not environment.has_clients_at_both_sites:
        return Deployment([str(lab_directory / "client.json")], server_pids, link_pids)
    arguments, relay_pids = place_twinstore_clients(stack, directory, environment, lab_directory / "client.json")
    return Deployment(arguments, server_pids, link_pids + relay_pids)


POSTGRESQL_SETTINGS = """
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
ssl = on
fsync = on
synchronous_commit = on
full_page_writes = on
wal_sync_method = fdatasync
shared_buffers = 8GB
wal_buffers = 64MB
max_wal_size = 12GB
min_wal_size = 4GB
checkpoint_timeout = 30min
hot_standby = on
max_connections = 1000
plan_cache_mode = force_generic_plan
random_page_cost = 1.1
jit = off
log_min_error_statement = fatal
"""

POSTGRESQL_SCHEMA = """
create table kv (k int primary key, v bytea not null) with (fillfactor = 80);
create table ledger (total bigint not null);
insert into ledger values (0);
create function raise_conflict() returns boolean language plpgsql as
  $$ begin raise 'a condition failed' using errcode = 'serialization_failure'; end $$;
"""


def start_postgresql(stack: ExitStack, directory: Path, environment: Environment) -> Deployment:
    """Start a primary and synchronous standbys. Half of the copies are across the link."""
    programs = environment.postgresql_directory
    if not (programs / "postgres").exists():
        raise BenchError(f"--postgresql-bin {programs} has no postgres program; see docs/workload.md")
    certificate, key = create_certificate(directory)
    # PostgreSQL refuses to run as root.
    as_user = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups", "env", f"HOME={directory}"]
    if os.geteuid() == 0:
        for path in (directory, key):
            shutil.chown(path, "nobody")
    else:
        as_user = []
    ports = allocate_ports(environment.copy_count)
    (relay_port,), link_pids = start_link(stack, directory, environment, ports[:1])

    def make_target(port: int) -> str:
        return f"host=127.0.0.1 port={port} user=bench dbname=postgres sslmode=verify-full sslrootcert={certificate}"

    def run_sql(port: int, *statements: str) -> str:
        commands = [f"--command={statement}" for statement in statements]
        return run_command([programs / "psql", make_target(port), "-XqtA", "--set=ON_ERROR_STOP=1", *commands]).strip()

    def start_server(index: int, *settings: str) -> int:
        command = [*as_user, programs / "postgres", "-D", directory / str(index), "-p", ports[index], *settings]
        pid = start_process(
            stack, pin_command(environment.server_cores, command), directory / f"{index}.log", signal.SIGQUIT
        )
        wait_until(partial(run_sql, ports[index], "select 1"), f"PostgreSQL server {index}")
        return pid

    run_command(
        [*as_user, programs / "initdb", "-D", directory / "0", "--username=bench", "--locale=C", "--wal-segsize=64"]
    )
    standby_count = environment.copy_count - 1
    with (directory / "0" / "postgresql.conf").open("a") as config:
        config.write(f"{POSTGRESQL_SETTINGS}ssl_cert_file = '{certificate}'\nssl_key_file = '{key}'\n")
        config.writelines(f"{line}\n" for line in environment.postgresql_settings)
    pids = [start_server(0, f"--synchronous_standby_names=FIRST {standby_count} (*)")]
    for index in range(1, environment.copy_count):
        backup = [
            "-d",
            make_target(ports[0]),
            "-D",
            directory / str(index),
            "-R",
            "-C",
            "-S",
            f"s{index}",
            "-c",
            "fast",
        ]
        run_command([*as_user, programs / "pg_basebackup", *backup])
        upstream_port = relay_port if index >= environment.copy_count // 2 else ports[0]
        pids.append(start_server(index, f"--primary_conninfo={make_target(upstream_port)}"))
    count_standbys = (
        "select count(*) from pg_stat_replication join pg_stat_ssl using (pid) where sync_state = 'sync' and ssl"
    )
    wait_until(lambda: run_sql(ports[0], count_standbys) == str(standby_count), "the synchronous standbys")
    run_sql(ports[0], POSTGRESQL_SCHEMA)

    def recycle_wal_segments() -> None:
        """Leave prewritten WAL segments, as a server in steady state has."""
        run_sql(
            ports[0], *["update ledger set total = total", "select pg_switch_wal()"] * environment.wal_segment_count
        )
        run_sql(ports[0], "vacuum analyze", "checkpoint")
        position = run_sql(ports[0], "select pg_current_wal_flush_lsn()")
        count_replayed = f"select count(*) from pg_stat_replication where replay_lsn >= '{position}'"
        wait_until(lambda: run_sql(ports[0], count_replayed) == str(standby_count), "replay on the standbys")
        for port in ports[1:]:
            run_sql(port, "checkpoint")

    client_ports = [ports[0], relay_port] if environment.has_clients_at_both_sites else ports[:1]
    return Deployment([make_target(port) for port in client_ports], pids, link_pids, recycle_wal_segments)


ETCD_SETTINGS = """
--quota-backend-bytes=8589934592 --max-txn-ops=1024 --experimental-backend-bbolt-freelist-type=map
--backend-batch-limit=1000 --backend-batch-interval=20ms
"""


def start_etcd(stack: ExitStack, directory: Path, environment: Environment) -> Deployment:
    """Start three members, each across the link from the others."""
    certificate, key = create_certificate(directory)
    ports = allocate_ports(6)
    client_urls = [f"https://127.0.0.1:{port}" for port in ports[:3]]
    relay_ports, link_pids = start_link(stack, directory, environment, ports[3:])
    peer_urls = [f"https://127.0.0.1:{port}" for port in relay_ports]
    pids = []
    for index in range(3):
        flags = {
            "name": f"m{index}",
            "data-dir": directory / str(index),
            "listen-client-urls": client_urls[index],
            "advertise-client-urls": client_urls[index],
            "listen-peer-urls": f"https://127.0.0.1:{ports[3 + index]}",
            "initial-advertise-peer-urls": peer_urls[index],
            "initial-cluster": ",".join(f"m{member}={url}" for member, url in enumerate(peer_urls)),
            "cert-file": certificate,
            "key-file": key,
            "peer-cert-file": certificate,
            "peer-key-file": key,
            "peer-trusted-ca-file": certificate,
        }
        command = [
            "env",
            "GOGC=400",
            "etcd",
            *ETCD_SETTINGS.split(),
            *(f"--{name}={value}" for name, value in flags.items()),
        ]
        pids.append(
            start_process(
                stack, pin_command(environment.server_cores, command), directory / f"{index}.log", signal.SIGKILL
            )
        )

    def find_leader() -> str:
        options = [f"--endpoints={','.join(client_urls)}", f"--cacert={certificate}", "--write-out=json"]
        for member in json.loads(run_command(["etcdctl", *options, "endpoint", "status"])):
            if member["Status"].get("leader") == member["Status"]["header"]["member_id"]:
                return str(member["Endpoint"]).removeprefix("https://")
        raise BenchError("etcd has no leader")

    wait_until(find_leader, "etcd's election")
    return Deployment([find_leader(), "--ca-file", str(certificate)], pids, link_pids)


STARTERS = {"twinstore": start_twinstore, "postgresql": start_postgresql, "etcd": start_etcd}
