"""K5, G11: a wider token's rerun commits the same mutation again, after a conflict in a round for another keyspace.

The function takes a local plate if there is one, and otherwise orders one from south. The first run takes the last one.
A delivery arrives during round 1 of the rerun. With --control it arrives before the rerun.
"""

from token_clients import IS_CONTROL, Add, Lab, create_client, run_helper, run_script

STOCK_KEY = "north/a/stock"


def check_rerun() -> bool:
    with Lab() as lab:
        narrow = create_client(lab, "narrow", "--role writer --prefix north/a/")
        wide = create_client(lab, "wide", "--role writer --prefix north/a/ --prefix south/orders/")
        narrow.commit([Add(STOCK_KEY, 1)])

        def issue_plate(records: list) -> list[Add]:
            if records[0].value > 0:
                return [Add(STOCK_KEY, -1), Add("north/a/issued", 1)]
            narrow.commit([Add(STOCK_KEY, 10)])
            return [Add("south/orders/count", 1)]

        run_helper(narrow, STOCK_KEY, issue_plate, "receipt-1")
        if IS_CONTROL:
            narrow.commit([Add(STOCK_KEY, 10)])
        run_helper(wide, STOCK_KEY, issue_plate, "receipt-1")
        issued_count = narrow.get(["north/a/issued"])[0].value
        print(f"issued plates: expected 1, actual {issued_count}")
        return issued_count != 1


run_script(check_rerun)
