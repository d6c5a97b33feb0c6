"""An example counter application: registers a vehicle, assigns its plate and records the fee."""

import argparse
import json
import sys

from twinstore import Add, Client, ClientConfig, Mutation, Put, Record, TwinstoreError

FEE_CENTS = 4500


class RegistrationError(Exception):
    """The plate or the vehicle is already registered."""


def register_vehicle(client: Client, site: str, office: str, vin: str, plate: str) -> None:
    plate_key = f"state/plate/{plate}"
    vehicle_key = f"state/vehicle/{vin}"

    def build_mutations(records: list[Record]) -> list[Mutation]:
        plate_record, vehicle_record = records
        if plate_record.value == vin:
            # A rerun after an unknown outcome: the first run committed, so the fee is already recorded.
            return []
        if plate_record.version:
            raise RegistrationError(f"plate {plate} belongs to another vehicle")
        if vehicle_record.version:
            raise RegistrationError(f"vehicle {vin} already has a plate")
        return [
            Put(plate_key, vin),
            Put(vehicle_key, json.dumps({"plate": plate, "office": office})),
            Add(f"{site}/ledger/{office}", FEE_CENTS),
        ]

    client.run_transaction([plate_key, vehicle_key], build_mutations, outcome_key=plate_key)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", required=True, help="path of client.json")
    for name in ("site", "office", "vin", "plate"):
        parser.add_argument(name)
    arguments = parser.parse_args()
    with Client(ClientConfig.read_file(arguments.config)) as client:
        try:
            register_vehicle(client, arguments.site, arguments.office, arguments.vin, arguments.plate)
        except RegistrationError as error:
            sys.exit(str(error))
        except TwinstoreError as error:
            # An error speaks only for its own run.
            outcome = (
                "The outcome is unknown."
                if error.is_outcome_unknown
                else "This run saved nothing, but an earlier one may have."
            )
            sys.exit(f"{error}\n{outcome} Run the same command again.")
    print(f"vehicle {arguments.vin} has plate {arguments.plate}")


if __name__ == "__main__":
    main()
