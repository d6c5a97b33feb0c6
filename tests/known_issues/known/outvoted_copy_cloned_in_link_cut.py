# ruff: noqa: ANN001, ANN002, ANN201, ANN202
"""B4, B7, O14: an outvoted copy is copied during a link cut, and its clone then replaces the correct copies.

One cell of a copy in North is changed with valid checksums, as faulty memory would, and a scrub marks it. During a link
cut the other North disk is emptied, and is rebuilt from the marked copy. The link heals, and the script reads the
record, also from South's copies. --control empties the disk without a link cut.
Needs the shared library of RocksDB.
"""

import ctypes
import ctypes.util
import struct
import time

from known_lab import IS_CONTROL, Lab, get_disk_names, make_put, make_random_text, run_script, wait_until

KEY = "north/license"


def edit_cell(directory, volume_id, text):
    rocksdb = ctypes.CDLL(ctypes.util.find_library("rocksdb"))
    error, value_size = ctypes.c_char_p(), ctypes.c_size_t()

    def call_function(name, *arguments):
        function = getattr(rocksdb, f"rocksdb_{name}")
        function.restype = ctypes.c_void_p
        result = ctypes.c_void_p(function(*arguments))
        if error.value:
            raise RuntimeError(f"rocksdb_{name}: {error.value}")
        return result

    database = call_function("open", call_function("options_create"), bytes(directory), ctypes.byref(error))
    iterator = call_function("create_iterator", database, call_function("readoptions_create"))
    prefix = b"c" + struct.pack(">I", volume_id)
    call_function("iter_seek", iterator, prefix, ctypes.c_size_t(len(prefix)))
    while rocksdb.rocksdb_iter_valid(iterator) & 0xFF:
        key = ctypes.string_at(call_function("iter_key", iterator, ctypes.byref(value_size)), value_size.value)
        if key.endswith(KEY.encode()):
            break
        call_function("iter_next", iterator)
    else:
        raise RuntimeError(f"{KEY} was not flushed to {directory}")
    value = ctypes.string_at(call_function("iter_value", iterator, ctypes.byref(value_size)), value_size.value)
    value = value[: -len(text)] + text.encode()
    cell = (key, ctypes.c_size_t(len(key)), value, ctypes.c_size_t(len(value)))
    call_function("put", database, call_function("writeoptions_create"), *cell, ctypes.byref(error))
    call_function("flush", database, call_function("flushoptions_create"), ctypes.byref(error))
    call_function("iter_destroy", iterator)
    call_function("close", database)


def wait_for_scrub(lab):
    """Returns the volume's status after a comparison of four healthy copies that began after this call."""
    wait_until(lambda: lab.list_volumes("north")[0].get("healthyCopies") == 4, "four healthy copies")
    start_time = time.time()
    wait_until(lambda: int(lab.list_volumes("north")[0]["lastScrubSeconds"]) > start_time + 3, "the volume is scrubbed")
    return lab.list_volumes("north")[0]


def read_record(lab):
    value = lab.get_value(KEY)
    print(f"Get with owner {lab.list_volumes('north')[0]['ownerDisk']}: expected 'right', actual {value!r}")
    return value


def check_differing_copy():
    options = "--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 1"
    with Lab(f"{options} --scrub-interval-s 5 --log-retention-mib 4 --write-buffer-mib 8") as lab:
        lab.commit_mutations(make_put(KEY, "right"))
        # Flushes the cell and trims its log entry.
        for _ in range(40):
            lab.commit_mutations(*(make_put(f"south/{index}", make_random_text(4000)) for index in range(250)))
            lab.commit_mutations(make_put("north/other", 1))
        time.sleep(5)
        volume = lab.list_volumes("north")[0]
        edited_disk = "north-01-d01"
        lab.inject_fault("kill", "all")
        edit_cell(lab.get_disk_directory(edited_disk) / "cells", volume["id"], "wrong")
        lab.inject_fault("start", "all")
        volume = wait_for_scrub(lab)
        print(f"edited {edited_disk}; marked as differing: {volume['mismatchedDisks']}")
        if volume["mismatchedDisks"] != [edited_disk]:
            raise RuntimeError(f"{edited_disk} was not outvoted")
        wait_until(lambda: read_record(lab) == "right", "an unmarked copy serves", 20)

        (rebuilt_disk,) = (disk for disk in get_disk_names(volume) if disk.startswith("north") and disk != edited_disk)
        if not IS_CONTROL:
            lab.inject_fault("cut", "link")
            time.sleep(3)
        lab.inject_fault("wipe", f"disk:{rebuilt_disk}")
        time.sleep(8)
        lab.inject_fault("heal", "link")
        print(f"marked as differing after the rebuild of {rebuilt_disk}: {wait_for_scrub(lab)['mismatchedDisks']}")
        print(lab.describe_health())
        value = read_record(lab)
        lab.inject_fault("power-loss", "site:north")
        south_value = lab.get_value(KEY, "south-01")
        print(f"Get from South's copies after North's power loss: expected 'right', actual {south_value!r}")
        return {value, south_value} != {"right"}


run_script(check_differing_copy)
