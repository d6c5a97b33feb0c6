"""`backup undo` runs while counters add to the job's records and overwrite some of them.

They also create and delete records that the job deleted. No such write may be changed or reverted.
With --control, the writes precede the undo.
"""

import random
import threading

from lab_fixture import IS_CONTROL, Lab, describe_process, make_add, make_put, run_script

KEY_COUNT = 4_000
BATCH_KEY_COUNT = 500


def make_delete(key: str) -> dict:
    return {"key": key, "delete": {}}


def split_keys(keys: list[str]) -> list[list[str]]:
    return [keys[start : start + BATCH_KEY_COUNT] for start in range(0, len(keys), BATCH_KEY_COUNT)]


def check_undo() -> bool:
    with Lab() as lab:
        balances = [f"north/balance/{index:05}" for index in range(KEY_COUNT)]
        holds = [f"north/hold/{index:05}" for index in range(KEY_COUNT)]
        lab.start_continuous_backup()
        for batch in split_keys(balances + holds):
            lab.commit_mutations(*(make_put(key, 100) for key in batch))
        for index, batch in enumerate(split_keys(balances + holds)):
            mutations = [make_add(key, 7) if key < holds[0] else make_delete(key) for key in batch]
            reply = lab.commit_mutations(*mutations, transaction_id=f"fee-{index}")
        lab.wait_until_restorable(int(reply["version"]))
        expected: dict[str, int | None] = dict.fromkeys(balances + holds, 100)
        is_finished = threading.Event()

        def write_balances() -> None:
            keys = random.sample(balances, KEY_COUNT)
            while len(keys) > KEY_COUNT // 3 and not is_finished.wait(0.005):
                put_keys = [keys.pop() for _ in range(8)]
                added_keys = random.sample(keys, 2 * BATCH_KEY_COUNT)
                lab.commit_mutations(
                    *(make_add(key, 1) for key in added_keys), *(make_put(key, 500) for key in put_keys)
                )
                expected.update({key: (expected[key] or 0) + 1 for key in added_keys} | dict.fromkeys(put_keys, 500))

        def write_holds() -> None:
            keys = random.sample(holds, KEY_COUNT * 3 // 4)
            while keys and not is_finished.wait(0.005):
                batch = [keys.pop() for _ in range(20)]
                lab.commit_mutations(*(make_put(key, 500) for key in batch))
                lab.commit_mutations(*map(make_delete, batch))
                expected.update(dict.fromkeys(batch))

        writers = [threading.Thread(target=target) for target in (write_balances, write_holds)]
        for writer in writers:
            writer.start()
        for writer in writers if IS_CONTROL else []:
            writer.join()
        result = lab.run_backup_command("undo", "fee-")
        is_finished.set()
        for writer in writers:
            writer.join()
        assert result.returncode in (0, 2), describe_process(result)
        values = {
            record["key"]: int(record["value"]["integer"]) if "value" in record else None
            for batch in split_keys(balances + holds)
            for record in lab.require_reply(None, "Get", {"keys": batch})["records"]
        }
        for keys in (balances, holds):
            wrong_keys = [key for key in keys if values[key] != expected[key]]
            print(f"{len(wrong_keys)} wrong records:", [(key, values[key], expected[key]) for key in wrong_keys[:3]])
        return values != expected


run_script(check_undo)
