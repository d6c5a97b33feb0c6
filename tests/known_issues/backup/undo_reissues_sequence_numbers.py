# ruff: noqa: ANN001, ANN201, ANN202
"""G15: after `undo`, a sequence (an add with returnValue) returns numbers that counters have already received.

--control omits the undo.
"""

from backup_lab import Add, Lab, describe_result, run_main

KEY = "north/sequence/office17"


def run_scenario(is_control):
    with Lab() as lab:
        lab.start_follower()
        lab.wait_until_restorable()

        def take_numbers(id_prefix):
            ids = [f"{id_prefix}{index}" for index in range(3)]
            return [lab.client.commit([Add(KEY, 1, True)], transaction_id=id).results[KEY] for id in ids]

        print("the job received", take_numbers("renewal-0108-"))
        earlier_numbers = take_numbers("counter1-")
        if not is_control:
            print("undo:", describe_result(lab.run_repository_command("undo", "renewal-0108-")))
        later_numbers = take_numbers("counter2-")
        print(f"expected distinct numbers; counter 1 received {earlier_numbers}, counter 2 {later_numbers}")
        return not set(earlier_numbers) & set(later_numbers)


run_main(run_scenario)
