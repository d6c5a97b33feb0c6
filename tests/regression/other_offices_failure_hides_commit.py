"""K5, G11: another office's failed round makes a wider token's rerun apply again, within one keyspace.

Two offices number their receipts independently, and share a stock. Office a's round 1 loses the last plate. Office b's
token then gains north/fees/, which a has too, and b reruns its committed receipt. With --control a has no conflict.
"""

from token_clients import IS_CONTROL, Add, Lab, create_client, run_helper, run_script

STOCK_KEY = "north/stock/plates"


def check_rerun() -> bool:
    with Lab() as lab:
        options = "--role writer --prefix north/stock/"
        office_a = create_client(lab, "a", f"{options} --prefix north/a/ --prefix north/fees/")
        office_b = create_client(lab, "b", f"{options} --prefix north/b/")
        wider_b = create_client(lab, "wider-b", f"{options} --prefix north/b/ --prefix north/fees/")
        office_b.commit([Add(STOCK_KEY, 2)])
        run_helper(office_b, STOCK_KEY, lambda _: [Add(STOCK_KEY, -1)], "receipt-1")

        def issue_plate(records: list) -> list[Add]:
            if records[0].value == 0:
                return []
            office_b.commit([Add(STOCK_KEY, -1)])
            return [Add(STOCK_KEY, -1), Add("north/a/issued", 1)]

        if IS_CONTROL:
            office_b.commit([Add(STOCK_KEY, -1)])
        run_helper(office_a, STOCK_KEY, issue_plate, "receipt-1")
        expected_stock = office_b.get([STOCK_KEY])[0].value
        run_helper(wider_b, STOCK_KEY, lambda _: [Add(STOCK_KEY, -1), Add("north/fees/sum", 45)], "receipt-1")
        actual_stock = office_b.get([STOCK_KEY])[0].value
        print(f"stock after the rerun: expected {expected_stock}, actual {actual_stock}")
        return actual_stock != expected_stock


run_script(check_rerun)
