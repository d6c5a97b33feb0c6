"""K5: a helper's rerun applies twice after its first run skipped a round that failed for another office.

Office a's round 1 has a conflict, and its round 2 takes the last plate. Office b, with the same id, reads an empty
stock just before a delivery, and commits in its next round. It then runs again. With --control the ids differ.
"""

from known_lab import IS_CONTROL, Lab, make_put, run_script
from shared_stock import STOCK_KEY, create_office_token, issue_plate


def check_rerun() -> bool:
    with Lab() as lab:
        tokens = {office: create_office_token(lab, office) for office in "ab"}
        lab.commit_mutations(make_put(STOCK_KEY, 2))
        other_id = "order-16" if IS_CONTROL else "order-17"
        print("a:", issue_plate(lab, "a", tokens["a"], other_id, lambda: lab.commit_mutations(make_put(STOCK_KEY, 1))))
        print(
            "b:", issue_plate(lab, "b", tokens["b"], "order-17", lambda: lab.commit_mutations(make_put(STOCK_KEY, 9)))
        )
        for _ in range(2):
            print("rerun of b:", issue_plate(lab, "b", tokens["b"], "order-17"))
        issued_count = lab.get_value("north/b/issued")
        print(f"north/b/issued: expected 1, actual {issued_count}")
        return issued_count != 1


run_script(check_rerun)
