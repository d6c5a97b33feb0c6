#!/usr/bin/env python3
"""Run this machine's PostgreSQL server in a comparison on separate machines, with the settings of systems.py.

The server keeps running; its log is DIRECTORY/log. It trusts every TLS connection from the machine's subnets.
"""

import argparse
import os
import shutil
import sys
from pathlib import Path

from processes import BenchError, run_command, wait_until
from systems import POSTGRESQL_SCHEMA, POSTGRESQL_SETTINGS

STANDBY_COUNT = 3
WAL_SEGMENT_COUNT = 40
# PostgreSQL refuses to run as root.
AS_USER = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"] if os.geteuid() == 0 else []


class Server:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.directory: Path = arguments.directory.resolve()
        self.data = self.directory / "data"
        tls_options = f"sslmode=verify-full sslrootcert={self.directory}/certificate.pem"
        self.primary = f"host={arguments.primary} user=bench dbname=postgres {tls_options}"

    def run_program(self, name: str, *options: object) -> str:
        program = self.arguments.postgresql_bin.resolve() / name
        return run_command([*AS_USER, "env", f"--chdir={self.directory}", f"HOME={self.directory}", program, *options])

    def run_sql(self, target: str, *statements: str) -> str:
        commands = [f"--command={statement}" for statement in statements]
        return self.run_program("psql", target, "-XqtA", "--set=ON_ERROR_STOP=1", *commands).strip()

    def wait_for_standbys(self, condition: str) -> None:
        query = f"select count(*) from pg_stat_replication join pg_stat_ssl using (pid) where ssl and {condition}"
        wait_until(lambda: self.run_sql(self.primary, query) == str(STANDBY_COUNT), f"standbys with {condition}")

    def create_directory(self) -> None:
        self.directory.mkdir(parents=True)
        copies = [shutil.copy(self.arguments.tls / name, self.directory) for name in ("certificate.pem", "key.pem")]
        for path in [self.directory, *copies] if AS_USER else []:
            shutil.chown(path, "nobody")

    def start_server(self) -> None:
        options = f"--options=-h {self.arguments.host}"
        self.run_program("pg_ctl", "start", "-D", self.data, "-l", self.directory / "log", options)

    def start_primary(self) -> None:
        self.create_directory()
        self.run_program("initdb", "-D", self.data, "--username=bench", "--locale=C", "--wal-segsize=64")
        with (self.data / "postgresql.conf").open("a") as config:
            config.write(f"{POSTGRESQL_SETTINGS}ssl_cert_file = '../certificate.pem'\nssl_key_file = '../key.pem'\n")
            config.write(f"synchronous_standby_names = 'FIRST {STANDBY_COUNT} (*)'\n")
            # One standby's base backup would otherwise remove the WAL that a concurrent one is about to read.
            config.write("wal_keep_size = 512MB\n")
        (self.data / "pg_hba.conf").write_text("hostssl all,replication bench samenet trust\n")
        self.start_server()
        self.wait_for_standbys("sync_state = 'sync'")
        for schema in self.arguments.schemas:
            self.run_sql(self.primary, f"create schema {schema}", f"set search_path = {schema}", POSTGRESQL_SCHEMA)

    def start_standby(self) -> None:
        self.create_directory()
        wait_until(lambda: self.run_sql(self.primary, "select 1"), "the primary")
        slot = f"standby_{os.urandom(4).hex()}"
        self.run_program("pg_basebackup", "-d", self.primary, "-D", self.data, "-R", "-C", "-S", slot, "-c", "fast")
        self.start_server()

    def finish_preload(self) -> None:
        """Leave prewritten WAL segments, as a server in steady state has."""
        switch = [f"update {self.arguments.schemas[0]}.ledger set total = total", "select pg_switch_wal()"]
        self.run_sql(self.primary, *switch * WAL_SEGMENT_COUNT, "vacuum analyze", "checkpoint")
        position = self.run_sql(self.primary, "select pg_current_wal_flush_lsn()")
        self.wait_for_standbys(f"replay_lsn >= '{position}'")
        for address in self.run_sql(self.primary, "select host(client_addr) from pg_stat_replication").split():
            self.run_sql(f"{self.primary} host={address} sslmode=verify-ca", "checkpoint")

    def remove_server(self) -> None:
        self.run_program("pg_ctl", "stop", "-D", self.data, "--mode=immediate")
        shutil.rmtree(self.directory)


ACTIONS = {
    "primary": Server.start_primary,
    "standby": Server.start_standby,
    "finish-preload": Server.finish_preload,
    "remove": Server.remove_server,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("action", choices=list(ACTIONS), help="run finish-preload on the primary's machine")
    parser.add_argument("directory", type=Path)
    parser.add_argument("--host", required=True, help="this machine's address")
    parser.add_argument("--primary", required=True, metavar="HOST")
    parser.add_argument("--tls", type=Path, required=True, help="holds key.pem, and certificate.pem for --primary")
    parser.add_argument("--schemas", nargs="+", default=["g1", "g2"], help="one for each generator")
    parser.add_argument("--postgresql-bin", type=Path, default=Path("/opt/postgresql/bin"))
    arguments = parser.parse_args()
    try:
        ACTIONS[arguments.action](Server(arguments))
    except BenchError as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
