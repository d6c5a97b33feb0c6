"""K5: after its token is replaced by one for a single keyspace, a helper's rerun applies again.

With --control the new token also has a prefix in a second keyspace, which no run uses.
"""

from token_clients import IS_CONTROL, Add, Lab, create_client, run_helper, run_script

STOCK_KEY = "north/a/stock"


def issue_plate(records: list) -> list[Add]:
    return [Add(STOCK_KEY, -1), Add("north/a/issued", 1)] if records[0].value else [Add("south/orders/count", 1)]


def check_rerun() -> bool:
    with Lab() as lab:
        wide = create_client(lab, "wide", "--role writer")
        narrow = create_client(lab, "narrow", "--role writer --prefix north/a/" + IS_CONTROL * " --prefix state/a/")
        run_helper(wide, STOCK_KEY, issue_plate, "receipt-1")
        wide.commit([Add(STOCK_KEY, 10)])
        run_helper(narrow, STOCK_KEY, issue_plate, "receipt-1")
        commit_count = sum(record.value or 0 for record in wide.get(["north/a/issued", "south/orders/count"]))
        print(f"commits: expected 1, actual {commit_count}")
        return commit_count != 1


run_script(check_rerun)
