"""An example index: saves customers, and finds them by name. A search reads one volume."""

import argparse
import json
import sys
import unicodedata

from twinstore import Client, ClientConfig, Delete, Mutation, Put, Record, TwinstoreError

TAG_LENGTH = 3


def normalize_name(name: str) -> str:
    """Drops case, accents and punctuation, so a name cannot hold a key's separators."""
    return "".join(filter(str.isalnum, unicodedata.normalize("NFKD", name).upper()))


def make_index_prefix(surname: str) -> str:
    """Surnames that begin with the same TAG_LENGTH letters share a tag, and so a volume."""
    normalized = normalize_name(surname)
    if not normalized:
        raise ValueError(f"surname {surname!r} has no letter or digit")
    return f"state/name/{{{normalized[:TAG_LENGTH]}}}/{normalized}"


def make_index_key(site: str, customer_id: str, surname: str, given_name: str) -> str:
    return f"{make_index_prefix(surname)}/{normalize_name(given_name)}/{customer_id}/{site}"


def save_customer(client: Client, site: str, customer_id: str, surname: str, given_name: str) -> None:
    """Writes the customer and the index record in one transaction, and deletes the record of a former name."""
    customer_key = f"{site}/{{{customer_id}}}/name"
    index_key = make_index_key(site, customer_id, surname, given_name)

    def build_mutations(records: list[Record]) -> list[Mutation]:
        mutations: list[Mutation] = [
            Put(customer_key, json.dumps([surname, given_name])),
            # The index record holds what a result list shows, so a search needs no further read.
            Put(index_key, f"{surname}, {given_name}: {customer_key}"),
        ]
        if isinstance(former_name := records[0].value, str):
            former_key = make_index_key(site, customer_id, *json.loads(former_name))
            if former_key != index_key:
                mutations.append(Delete(former_key))
        return mutations

    client.run_transaction([customer_key], build_mutations, outcome_key=customer_key)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", required=True, help="path of client.json")
    commands = parser.add_subparsers(dest="command", required=True)
    save = commands.add_parser("save")
    for name in ("site", "customer_id", "surname", "given_name"):
        save.add_argument(name)
    find = commands.add_parser("find")
    find.add_argument("surname", help=f"a whole surname, or at least its first {TAG_LENGTH} letters")
    find.add_argument("--limit", type=int, default=20)
    find.add_argument("--start-key", default="", help="where the previous page ended")
    arguments = parser.parse_args()
    with Client(ClientConfig.read_file(arguments.config)) as client:
        try:
            if arguments.command == "save":
                save_customer(client, arguments.site, arguments.customer_id, arguments.surname, arguments.given_name)
                return
            prefix = make_index_prefix(arguments.surname)
            page = client.search(prefix, start_key=arguments.start_key, limit=arguments.limit)
        except (TwinstoreError, ValueError) as error:
            sys.exit(str(error))
    for record in page.records:
        print(record.value)
    if page.next_start_key:
        print(f"more: --start-key {page.next_start_key}")


if __name__ == "__main__":
    main()
