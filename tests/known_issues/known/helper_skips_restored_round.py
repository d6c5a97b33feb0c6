"""K5, G11: a helper's rerun applies twice after it skipped a failed round that only a restored keyspace has.

The helper reads north/payer and charges the account named there. In the first cluster, round 1 charges south/account
and has a conflict, and the function then fails. South is restored into another cluster. There the payer changes to
north/account during round 1, round 2 commits, and the helper runs again. With --control both keyspaces are restored.
"""

import contextlib
import sys

from known_lab import IS_CONTROL, Lab, describe_process, make_put, run_script

sys.path.insert(0, "clients/python")
from twinstore import Add, Client, ClientConfig, Record

PAYER_KEY = "north/payer"


def charge_fee(lab: Lab, next_payer: str | None = None) -> int:
    """Returns the commit's version. Another client puts `next_payer` after the helper's first read."""
    pending_payers = [next_payer] if next_payer else []

    def build_mutations(records: list[Record]) -> list[Add]:
        if pending_payers:
            lab.commit_mutations(make_put(PAYER_KEY, pending_payers.pop()))
        if records[0].value == "closed":
            raise LookupError("the payer's account is closed")
        return [Add(records[0].value, 50)]

    with Client(ClientConfig.read_file(lab.directory / "client.json"), timeout=10) as client:
        return client.run_transaction([PAYER_KEY], build_mutations, transaction_id="fee").version


def run_backup_command(lab: Lab, *arguments: object) -> None:
    if (process := lab.run_cli_command("backup", *arguments)).returncode != 0:
        raise RuntimeError(describe_process(process))


def check_rerun() -> bool:
    with Lab() as source, Lab() as target:
        source.commit_mutations(make_put(PAYER_KEY, "south/account"), make_put("south/account", 0))
        with contextlib.suppress(LookupError):
            charge_fee(source, "closed")
        backup_directory = source.root_directory / "backup"
        run_backup_command(source, "create", backup_directory)
        run_backup_command(target, "restore", backup_directory, *([] if IS_CONTROL else ["south/"]))
        target.commit_mutations(make_put(PAYER_KEY, "south/account"))
        print(f"versions of the run and the rerun: {charge_fee(target, 'north/account')}, {charge_fee(target)}")
        balance = target.get_value("north/account")
        print(f"north/account: expected 50, actual {balance}")
        return balance != 50


run_script(check_rerun)
