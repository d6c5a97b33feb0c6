# ruff: noqa: ANN001, ANN002, ANN201, ANN202
"""O17, M3, B13: REPLICA_MISMATCH must last while the differing copy is a member of its volume.

One copy is edited as in tests/api/follow_runbooks.py, and a scrub finds it. The link is then cut for 8 s, and the
other site wins. --control leaves the cut out.
"""

import ctypes
import ctypes.util
import time

from monitoring_lab import Lab, Put, SetupError, get_codes, log_message, require_until, run_main, wait_until

SCRUB_INTERVAL_SECONDS = 60
KEY = b"edited/key"


def edit_cell(cells_directory):
    """Changes the value of KEY from `right` to `wrong` through RocksDB's C API. Returns whether it was found."""
    library = ctypes.CDLL(ctypes.util.find_library("rocksdb"))

    def call_function(name, *arguments):
        function = getattr(library, f"rocksdb_{name}")
        function.restype = ctypes.c_void_p
        return ctypes.c_void_p(function(*arguments))

    def read_slice(name, iterator):
        size = ctypes.c_size_t()
        return ctypes.string_at(call_function(name, iterator, ctypes.byref(size)), size.value)

    error = ctypes.c_char_p()
    database = call_function("open", call_function("options_create"), bytes(cells_directory), ctypes.byref(error))
    if error.value:
        raise SetupError(f"cannot open {cells_directory}: {error.value}")
    iterator = call_function("create_iterator", database, call_function("readoptions_create"))
    library.rocksdb_iter_valid.restype = ctypes.c_ubyte
    call_function("iter_seek_to_first", iterator)
    is_found = False
    while library.rocksdb_iter_valid(iterator):
        key, value = read_slice("iter_key", iterator), read_slice("iter_value", iterator)
        if key.endswith(KEY) and value.endswith(b"right"):
            call_function(
                "put",
                database,
                call_function("writeoptions_create"),
                key,
                ctypes.c_size_t(len(key)),
                value[:-5] + b"wrong",
                ctypes.c_size_t(len(value)),
                ctypes.byref(error),
            )
            is_found = True
        call_function("iter_next", iterator)
    call_function("iter_destroy", iterator)
    call_function("close", database)
    return is_found


def check_mismatch_persists(is_control):
    options = "--volumes 2 --disks-per-node 1 --write-buffer-mib 8 --preferred-site south"
    with Lab(f"{options} --scrub-interval-s {SCRUB_INTERVAL_SECONDS}") as lab:
        lab.run_command("keyspace add edited --volumes 1 --site north", 0)
        lab.run_command("put edited/key right --timeout 30", 0)
        volume = lab.wait_until_healthy()["volumes"][-1]
        disk = min(replica["disk"] for replica in volume["replicas"] if replica["site"] == "north")
        node = disk[:-4]
        # The record must have been flushed, or the replay of the log would restore it.
        client = lab.create_client(timeout=20)
        for batch_index in range(100):
            client.commit([Put(f"edited/filler-{batch_index}-{index}", "x" * 4000) for index in range(50)])
        time.sleep(2)
        lab.inject_fault("kill", "all")
        if not edit_cell(next(lab.directory.rglob(f"{node}/{disk[-3:]}/cells"))):
            raise SetupError(f"{KEY} has not been flushed on {disk}")
        lab.inject_fault("start", "all")
        require_until(
            lambda: get_codes(lab.get_status()) == ["REPLICA_MISMATCH"], 2 * SCRUB_INTERVAL_SECONDS, "a scrub"
        )
        webhook = lab.start_alert()
        if not is_control:
            lab.inject_fault("cut", "link")
            time.sleep(8)
            lab.inject_fault("heal", "link")

        def get_status_with_copy():
            status = lab.get_status()
            replicas = status["volumes"][-1]["replicas"]
            return any(r["disk"] == disk and r["state"] == "REPLICA_STATE_IN_SYNC" for r in replicas) and status

        if not wait_until(get_status_with_copy, 20):
            log_message(f"the differing copy on {disk} is no longer a member")
            return True
        time.sleep(15)
        status = lab.get_status()
        volume = status["volumes"][-1]
        value = lab.run_command("get edited/key --raw").stdout.strip()
        print(f"expected: REPLICA_MISMATCH, or a repaired copy on {disk}")
        print(
            f"actual:   {status['health']} {get_codes(status)}, healthyCopies {volume['healthyCopies']}, "
            f"last post {webhook.posts[-1]['health']!r}, owner {volume['ownerDisk']}, get returns {value!r}"
        )
        if "REPLICA_MISMATCH" in get_codes(status):
            return True
        if value == "wrong":
            return False
        # The next periodic scrub shows whether the copy still differed.
        is_found_again = wait_until(lambda: "REPLICA_MISMATCH" in get_codes(lab.get_status()), SCRUB_INTERVAL_SECONDS)
        log_message(f"the next periodic scrub finds the same mismatch: {bool(is_found_again)}")
        return not is_found_again


run_main(check_mismatch_persists)
