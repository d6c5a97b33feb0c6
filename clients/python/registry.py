"""An example application: the counters of a motor registry. docs/tutorial.md explains it."""

import argparse
import dataclasses
import json
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from twinstore import Client, ClientConfig, Transaction, TwinstoreError

SITES = ("north", "south")
LICENSE_FEE_CENTS = 3200
PLATE_FEE_CENTS = 4500
TITLE_FEE_CENTS = 1500
LICENSE_YEARS = 5
TIMEOUT_SECONDS = 10
# The store resumes within 30 seconds of a site's failure.
RETRY_SECONDS = 30
TEMPORARY_CODES = ("unavailable", "resource_exhausted", "aborted")


class RefusalError(Exception):
    """The registry's rules forbid the request."""


def make_customer_prefix(customer: str) -> str:
    """`customer` is such as "north/c1042". The tag keeps all of a customer's records in one volume."""
    site, _, number = customer.partition("/")
    if site not in SITES or not number.isalnum():
        raise RefusalError(f"customer is {customer!r}; expected north/NUMBER or south/NUMBER")
    return f"{site}/{{{number}}}/"


def check_no_hold(transaction: Transaction, customer: str) -> None:
    """The commit fails if a hold has been added since this scan, and the function then runs again."""
    if holds := transaction.scan(make_customer_prefix(customer) + "hold/"):
        raise RefusalError(f"{customer} has a hold: {holds[0].value!s}")


@dataclasses.dataclass(frozen=True)
class Counter:
    client: Client
    site: str
    office: str
    number: int

    def _run_sale(self, receipt: str, fee_cents: int, function: Callable[[Transaction], None]) -> None:
        """Commits the writes of `function` with a receipt and its fee, once per receipt number."""
        receipt_key = f"{self.site}/receipt/{self.office}/{receipt}"

        def sell(transaction: Transaction) -> None:
            function(transaction)
            transaction.put(receipt_key, fee_cents)
            transaction.add(f"{self.site}/ledger/{self.office}", fee_cents)

        deadline = time.monotonic() + RETRY_SECONDS
        while True:
            try:
                self.client.run_transaction(sell, transaction_id=receipt, outcome_key=receipt_key)
                return
            except TwinstoreError as error:
                if error.code == "already_exists":  # An earlier try has committed.
                    return
                if not (error.is_outcome_unknown or error.code in TEMPORARY_CODES) or time.monotonic() > deadline:
                    raise
                time.sleep(max(error.retry_after_seconds, 0.1))

    def issue_license(self, receipt: str, customer: str, year: int, photo: bytes) -> None:
        prefix = make_customer_prefix(customer)

        def issue(transaction: Transaction) -> None:
            if transaction.get(prefix + "license").version:
                raise RefusalError(f"{customer} already has a license")
            transaction.put(prefix + "license", year + LICENSE_YEARS)
            transaction.put(prefix + "photo", photo)

        self._run_sale(receipt, LICENSE_FEE_CENTS, issue)

    def renew_license(self, receipt: str, customer: str) -> None:
        key = make_customer_prefix(customer) + "license"

        def renew(transaction: Transaction) -> None:
            check_no_hold(transaction, customer)
            expiry_year = transaction.get(key).value
            if not isinstance(expiry_year, int):
                raise RefusalError(f"{customer} has no license")
            transaction.put(key, expiry_year + LICENSE_YEARS)

        self._run_sale(receipt, LICENSE_FEE_CENTS, renew)

    def add_hold(self, customer: str, case: str, reason: str) -> None:
        key = f"{make_customer_prefix(customer)}hold/{case}"
        self.client.run_transaction(lambda transaction: transaction.put(key, reason))

    def _get_box_prefix(self) -> str:
        """Each counter has its own box of plates, so counters do not conflict."""
        return f"{self.site}/stock/{{{self.office}-{self.number}}}/"

    def stock_plates(self, plates: list[str]) -> None:
        def stock(transaction: Transaction) -> None:
            for plate, record in zip(plates, transaction.get_many(f"state/plate/{p}" for p in plates), strict=True):
                # A rerun skips the plates that it has stocked, and no plate enters two boxes.
                if not record.version:
                    transaction.put(record.key, "")
                    transaction.put(self._get_box_prefix() + plate, plate)

        self.client.run_transaction(stock)

    def register_vehicle(self, receipt: str, customer: str, vin: str) -> None:
        def register(transaction: Transaction) -> None:
            if transaction.get(f"state/vehicle/{vin}").version:
                raise RefusalError(f"vehicle {vin} is already registered")
            if not (box := transaction.scan(self._get_box_prefix(), limit=1)):
                raise RefusalError("this counter has no plates left")
            plate = str(box[0].value)
            transaction.delete(box[0].key)
            transaction.put(f"state/plate/{plate}", vin)
            transaction.put(f"state/vehicle/{vin}", json.dumps({"plate": plate, "owner": customer}))
            transaction.put(f"{make_customer_prefix(customer)}vehicle/{vin}", plate)

        self._run_sale(receipt, PLATE_FEE_CENTS, register)

    def transfer_title(self, receipt: str, vin: str, buyer: str) -> None:
        def transfer(transaction: Transaction) -> None:
            record = transaction.get(f"state/vehicle/{vin}")
            if not isinstance(record.value, str):
                raise RefusalError(f"vehicle {vin} is not registered")
            vehicle = json.loads(record.value)
            check_no_hold(transaction, vehicle["owner"])
            transaction.delete(f"{make_customer_prefix(vehicle['owner'])}vehicle/{vin}")
            transaction.put(f"{make_customer_prefix(buyer)}vehicle/{vin}", vehicle["plate"])
            transaction.put(record.key, json.dumps(vehicle | {"owner": buyer}))

        self._run_sale(receipt, TITLE_FEE_CENTS, transfer)


def reconcile_ledgers(client: Client) -> None:
    """Both sums come from one snapshot, so they agree while counters are working."""
    with client.open_snapshot(f"{site}/{kind}/" for site in SITES for kind in ("receipt", "ledger")) as snapshot:
        for site in SITES:
            receipts = snapshot.aggregate(f"{site}/receipt/")
            ledger_cents = snapshot.aggregate(f"{site}/ledger/").sum
            if receipts.sum != ledger_cents:
                raise RefusalError(f"{site}: the receipts have {receipts.sum} cents, and the ledgers {ledger_cents}")
            print(f"{site}: {receipts.record_count} receipts, {receipts.sum} cents, equal to the ledgers")


def simulate_office(first: Counter, series: str, counter_count: int, sale_count: int) -> None:
    """Each counter stocks `sale_count` plates of `series`, and registers as many vehicles."""

    def list_plates(counter: Counter) -> list[str]:
        return [f"{series}{counter.number:02}{index:04}" for index in range(sale_count)]

    def run_counter(counter: Counter) -> None:
        for name in list_plates(counter):
            counter.register_vehicle(name, f"{counter.site}/c{name}", f"VIN{name}")

    counters = [dataclasses.replace(first, number=first.number + index) for index in range(counter_count)]
    for counter in counters:
        counter.stock_plates(list_plates(counter))
    start_time = time.monotonic()
    with ThreadPoolExecutor(counter_count) as executor:
        list(executor.map(run_counter, counters))
    total_count = counter_count * sale_count
    print(f"registered {total_count} vehicles, {total_count / (time.monotonic() - start_time):.0f} a second")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", required=True, help="path of client.json")
    parser.add_argument("--site", choices=SITES, default="north")
    parser.add_argument("--office", default="office17")
    parser.add_argument("--counter", type=int, default=1)
    parser.add_argument("--clerk", default="", help="stored with each change")
    commands = parser.add_subparsers(dest="command", required=True)
    for command, names in {
        "issue": "receipt customer year photo",
        "renew": "receipt customer",
        "hold": "customer case reason",
        "stock": "plates",
        "register": "receipt customer vin",
        "transfer": "receipt vin buyer",
        "reconcile": "",
        "simulate": "series counter_count sale_count",
    }.items():
        command_parser = commands.add_parser(command)
        for name in names.split():
            if name == "plates":
                command_parser.add_argument(name, nargs="+")
            else:
                command_parser.add_argument(name, type=int if name.endswith(("year", "_count")) else str)
    return parser.parse_args()


def run_command(counter: Counter, arguments: argparse.Namespace) -> None:
    match arguments.command:
        case "issue":
            photo = Path(arguments.photo).read_bytes()
            counter.issue_license(arguments.receipt, arguments.customer, arguments.year, photo)
        case "renew":
            counter.renew_license(arguments.receipt, arguments.customer)
        case "hold":
            counter.add_hold(arguments.customer, arguments.case, arguments.reason)
        case "stock":
            counter.stock_plates(arguments.plates)
        case "register":
            counter.register_vehicle(arguments.receipt, arguments.customer, arguments.vin)
        case "transfer":
            counter.transfer_title(arguments.receipt, arguments.vin, arguments.buyer)
        case "reconcile":
            reconcile_ledgers(counter.client)
        case "simulate":
            simulate_office(counter, arguments.series, arguments.counter_count, arguments.sale_count)
    if "vin" in arguments:
        print(counter.client.get([f"state/vehicle/{arguments.vin}"])[0].value)


def main() -> None:
    arguments = parse_arguments()
    config = dataclasses.replace(ClientConfig.read_file(arguments.config), home_site=arguments.site)
    with Client(config, timeout=TIMEOUT_SECONDS, actor=arguments.clerk) as client:
        try:
            run_command(Counter(client, arguments.site, arguments.office, arguments.counter), arguments)
        except (RefusalError, OSError) as error:
            sys.exit(str(error))
        except TwinstoreError as error:
            # An error speaks only for its own call.
            sys.exit(f"{error}\nThis try or an earlier one may have been saved. Run the same command again.")


if __name__ == "__main__":
    main()
