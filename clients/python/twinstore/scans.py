"""Scans of several pages, aggregates and shared snapshots."""

import contextlib
import os
import sys
import time
from collections.abc import Callable, Generator
from typing import Self

from .errors import TwinstoreError
from .records import JsonObject, Record, Totals, decode_record
from .type_check import check_argument_types

# The server releases a snapshot after this long without a request.
MAX_PAGE_PAUSE_SECONDS = 60
# Two renewals in a row may fail.
RENEWAL_INTERVAL_SECONDS = MAX_PAGE_PAUSE_SECONDS / 4

PageReader = Callable[[JsonObject], JsonObject]
Releaser = Callable[[JsonObject], None]


def encode_range(prefix: str, start_key: str, end_key: str) -> JsonObject:
    return {"prefix": prefix, "startKey": start_key, "endKey": end_key}


def iterate_records(read_page: PageReader, release: Releaser, request: JsonObject) -> Generator[Record, None, None]:
    """A page token in `request` is that of a shared snapshot, which must also outlast the last page."""
    shared_token = request.get("pageToken")
    try:
        while True:
            process_id, request_time = os.getpid(), time.monotonic()
            page = read_page(request)
            request = request | {"pageToken": page["nextPageToken"]}
            renewal = request if request["pageToken"] else {"pageToken": shared_token}
            for record in page["records"]:
                if renewal["pageToken"] and time.monotonic() >= request_time + RENEWAL_INTERVAL_SECONDS:
                    request_time = time.monotonic()
                    # The next page reports a lost snapshot.
                    with contextlib.suppress(TwinstoreError):
                        read_page(renewal | {"renewSnapshot": True})
                yield decode_record(record)
            if not request["pageToken"]:
                return
    except GeneratorExit:
        # A forked child also closes its copy of the generator, while the parent goes on.
        if request["pageToken"] and process_id == os.getpid() and not sys.is_finalizing():
            release(request)
        raise


def compute_totals(read_page: PageReader, request: JsonObject) -> Totals:
    request = request | {"aggregate": True}
    while (page := read_page(request))["nextPageToken"]:
        request = request | {"pageToken": page["nextPageToken"]}
    totals = page["totals"]
    return Totals(int(totals["recordCount"]), int(totals["integerCount"]), int(totals["sum"] or 0))


@check_argument_types
class Snapshot:
    """Holds exactly the transactions up to `version`. It is lost after 60 seconds without a read or `renew`."""

    def __init__(self, read_page: PageReader, release: Releaser, token: str, version: int) -> None:
        self.version = version
        self._read_page = read_page
        self._release = release
        self._position = {"pageToken": token}
        self._process_id = os.getpid()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        # A forked child leaves the snapshot to its parent.
        if self._process_id == os.getpid():
            self._release(self._position)

    def renew(self) -> None:
        self._read_page(self._position | {"renewSnapshot": True})

    def scan(
        self, prefix: str, *, start_key: str = "", end_key: str = "", page_size: int = 1000
    ) -> Generator[Record, None, None]:
        """`prefix` starts with one of the snapshot's prefixes."""
        request = encode_range(prefix, start_key, end_key) | self._position | {"limit": page_size}
        return iterate_records(self._read_page, lambda _: None, request)

    def aggregate(self, prefix: str, *, start_key: str = "", end_key: str = "") -> Totals:
        return compute_totals(self._read_page, encode_range(prefix, start_key, end_key) | self._position)
