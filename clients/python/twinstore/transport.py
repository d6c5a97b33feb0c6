"""What the retry policy needs from the network and the clock, and how it reads a response."""

import json
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass
from typing import Any, Protocol

from .errors import AMBIGUOUS_CODES, TwinstoreError

RECORD_SERVICE_PATH = "/twinstore.v1.RecordService/"
# A smaller body is one TLS record, which arrives as a whole.
MIN_MONITORED_BYTES = 16 << 10


@dataclass(frozen=True)
class Response:
    status: int
    # Names are lower case.
    headers: Mapping[str, str]
    body: bytes


@dataclass(frozen=True)
class Request:
    url: str
    path: str
    headers: Mapping[str, str]
    # None for a GET.
    body: bytes | None
    deadline: float
    # Called once. After the deadline the result is a TimeoutError.
    on_result: Callable[[Response | OSError], None]
    # Called once there is a connection. No byte of the request is sent unless it returns true.
    may_send: Callable[[], bool] = lambda: True
    # Called while part of the request or the response is being transferred.
    on_progress: Callable[[], None] = lambda: None


class Transport(Protocol):
    """No method blocks. Callbacks run on any thread."""

    def read_clock(self) -> float: ...

    def start_request(self, request: Request) -> None: ...

    def start_probes(self, urls: Collection[str], deadline: float, on_answer: Callable[[str], None]) -> None:
        """Reports each URL behind which a process runs, without the cost of a TLS handshake."""

    def close_idle_connections(self, released_before: float) -> None: ...

    def close(self) -> None: ...


class Reply(dict[str, Any]):
    """The JSON message of a successful response."""

    request_id = ""


def decode_response(url: str, response: Response) -> Reply | TwinstoreError:
    headers = response.headers
    result: Reply | TwinstoreError
    try:
        document = json.loads(response.body)
        if response.status == 200:
            result = Reply(document)
        elif document["code"] in AMBIGUOUS_CODES or headers.get("twinstore-not-applied") == "true":
            seconds, milliseconds = headers.get("retry-after", ""), headers.get("twinstore-retry-after-ms", "")
            delay = int(milliseconds) / 1000 if milliseconds.isdigit() else int(seconds) if seconds.isdigit() else 0
            result = TwinstoreError(document["code"], document.get("message", ""), delay)
            result.is_disk_full = "twinstore-disk-full" in headers
        else:
            # Only a node sends that header. A refusal without it may come from a proxy that forwarded the request.
            result = TwinstoreError("unknown", f"{document['code']}: {document.get('message', '')}")
    except (ValueError, KeyError, TypeError):
        result = TwinstoreError("unknown", f"{url}: HTTP status {response.status} without a Connect body")
    result.request_id = headers.get("twinstore-request-id", "")
    return result
