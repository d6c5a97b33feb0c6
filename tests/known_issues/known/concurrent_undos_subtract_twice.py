# ruff: noqa: ANN201
"""R18: an undo and a wider undo that start together subtract a job's add twice. --control runs them in sequence."""

from concurrent.futures import ThreadPoolExecutor

from known_lab import IS_CONTROL, Lab, describe_process, make_add, make_put, run_script

ROUND_COUNT = 3


def check_concurrent_undos():
    with Lab() as lab:
        lab.start_continuous_backup()
        for index in range(ROUND_COUNT):
            key = f"north/ledger/{index}"
            lab.commit_mutations(make_put(key, 100))
            lab.commit_mutations(make_add(key, 1000), transaction_id=f"renewal{index}-0108-1")
            prefixes = (f"renewal{index}-0108-", f"renewal{index}-")
            with ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
                for process in executor.map(lambda prefix: lab.run_backup_command("undo", prefix), prefixes):
                    print("undo:", describe_process(process))
            actual = lab.get_value(key)
            print(f"{key}: expected 100, actual {actual}")
            if actual != 100:
                return True
        return False


run_script(check_concurrent_undos)
