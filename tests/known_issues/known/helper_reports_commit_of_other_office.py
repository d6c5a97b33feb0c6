"""K5: a helper whose function fails is told that its transaction committed, although only another office's did.

Office a takes the last plate. Office b uses the same id for the first time. With --control the ids differ.
"""

from known_lab import IS_CONTROL, Lab, make_put, run_script
from shared_stock import STOCK_KEY, create_office_token, issue_plate


def check_first_run() -> bool:
    with Lab() as lab:
        tokens = {office: create_office_token(lab, office) for office in "ab"}
        lab.commit_mutations(make_put(STOCK_KEY, 1))
        print("a:", issue_plate(lab, "a", tokens["a"], "order-16" if IS_CONTROL else "order-17"))
        result = issue_plate(lab, "b", tokens["b"], "order-17")
        print(f"b: expected out of stock, actual {result}; north/b/issued is {lab.get_value('north/b/issued')}")
        lookup = {"transactionId": "order-17.1", "key": STOCK_KEY}
        print("lookup by b:", lab.send_request("north-01", "GetTransaction", lookup, token=tokens["b"]))
        lab.commit_mutations(make_put(STOCK_KEY, 9))
        print("b after a delivery:", issue_plate(lab, "b", tokens["b"], "order-17"))
        return result.startswith("already_exists")


run_script(check_first_run)
