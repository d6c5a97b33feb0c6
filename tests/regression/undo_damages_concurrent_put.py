"""Counters overwrite records while `backup undo` subtracts a job's adds from them. Every put must stay intact.

Each of them also adds to a ledger, from which the undo must subtract all the same.
With --control, the puts precede the undo.
"""

import random
import threading

from lab_fixture import IS_CONTROL, Lab, describe_process, make_add, make_put, run_script

KEY_COUNT = 20_000
BATCH_KEY_COUNT = 500


def check_undo() -> bool:
    with Lab() as lab:
        keys = [f"north/balance/{index:05}" for index in range(KEY_COUNT)]
        batches = [keys[start : start + BATCH_KEY_COUNT] for start in range(0, KEY_COUNT, BATCH_KEY_COUNT)]
        lab.start_continuous_backup()
        for batch in batches:
            lab.commit_mutations(*(make_put(key, 100) for key in batch))
        for index, batch in enumerate(batches):
            reply = lab.commit_mutations(*(make_add(key, 7) for key in batch), transaction_id=f"fee-{index}")
        lab.wait_until_restorable(int(reply["version"]))
        ledger_key = keys[KEY_COUNT // 2]
        unwritten_keys = random.sample([key for key in keys if key != ledger_key], KEY_COUNT // 2)
        expected = dict.fromkeys(keys, 100)
        is_finished = threading.Event()

        def overwrite_records() -> None:
            while unwritten_keys and not is_finished.wait(0.005):
                batch = [unwritten_keys.pop() for _ in range(20)]
                lab.commit_mutations(make_add(ledger_key, 1), *(make_put(key, 500) for key in batch))
                expected[ledger_key] += 1
                expected.update(dict.fromkeys(batch, 500))

        writer = threading.Thread(target=overwrite_records)
        writer.start()
        if IS_CONTROL:
            writer.join()
        result = lab.run_backup_command("undo", "fee-")
        is_finished.set()
        writer.join()
        assert result.returncode in (0, 2), describe_process(result)
        records = [record for batch in batches for record in lab.require_reply(None, "Get", {"keys": batch})["records"]]
        wrong_records = [record for record in records if int(record["value"]["integer"]) != expected[record["key"]]]
        print(f"{len(wrong_records)} wrong records, {len(unwritten_keys)} puts left:", wrong_records[:3])
        return bool(wrong_records)


run_script(check_undo)
