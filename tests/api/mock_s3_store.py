"""The S3 bucket `backups` in memory, with defects that a test selects."""

import contextlib
import hashlib
import http.server
import threading
from collections.abc import Iterator
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape

PAGE_KEY_COUNT = 3


class MockS3Store(http.server.ThreadingHTTPServer):
    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.lock = threading.Lock()
        self.objects: dict[str, bytes] = {}
        self.listing_urls: list[str] = []
        # A header that the store ignores, "weak ETag", "lost replacement" or "empty listing".
        self.defect = ""
        # The body of the next listing.
        self.next_listing: str | None = None
        # Its first PUT gets no reply, and its GET then gets status 503.
        self.unanswered_key = ""
        # It does not exist, but each PUT of it gets status 412.
        self.refused_key = ""

    def list_objects(self, url: str) -> bytes:
        self.listing_urls.append(url)
        if self.next_listing is not None:
            body, self.next_listing = self.next_listing, None
            return body.encode()
        query = dict(parse_qsl(urlsplit(url).query, keep_blank_values=True))
        start_after = query.get("continuation-token", query["start-after"])
        keys = [escape(key) for key in sorted(self.objects) if key.startswith(query["prefix"]) and key > start_after]
        page = [] if self.defect == "empty listing" else keys[:PAGE_KEY_COUNT]
        body = "".join(f"<Contents><Key>{key}</Key></Contents>" for key in page)
        if len(keys) > PAGE_KEY_COUNT:
            body += f"<IsTruncated>true</IsTruncated><NextContinuationToken>{page[-1]}</NextContinuationToken>"
        else:
            body += "<IsTruncated>false</IsTruncated>"
        return f"<ListBucketResult>{body}</ListBucketResult>".encode()


class RequestHandler(http.server.BaseHTTPRequestHandler):
    server: MockS3Store

    def get_key(self) -> str:
        return unquote(self.path.removeprefix("/backups/"))

    def compute_etag(self) -> str:
        return f'"{hashlib.sha256(self.server.objects.get(self.get_key(), b"")).hexdigest()}"'

    def send_reply(self, status: int, body: bytes = b"") -> None:
        self.send_response_only(status)
        self.send_header("ETag", ("W/" if self.server.defect == "weak ETag" else "") + self.compute_etag())
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self) -> None:
        store, key = self.server, self.get_key()
        with store.lock:
            if "?" in self.path:
                self.send_reply(200, store.list_objects(self.path))
            elif key not in store.objects:
                self.send_reply(404, b"<Error><Code>NoSuchKey</Code></Error>")
            elif key == store.unanswered_key:
                self.send_reply(503)
            else:
                self.send_reply(200, store.objects[key])

    def do_PUT(self) -> None:
        store, key = self.server, self.get_key()
        body = self.rfile.read(int(self.headers["Content-Length"]))
        headers = {name: value for name, value in self.headers.items() if name != store.defect}
        with store.lock:
            etag, exists = self.compute_etag(), key in store.objects or key == store.refused_key
            if ("If-None-Match" in headers and exists) or headers.get("If-Match", etag) != etag:
                self.send_reply(412)
                return
            if not exists or store.defect != "lost replacement":
                store.objects[key] = body
            if key != store.unanswered_key:
                self.send_reply(200)

    def do_DELETE(self) -> None:
        with self.server.lock:
            self.server.objects.pop(self.get_key(), None)
            self.send_reply(204)


@contextlib.contextmanager
def run_mock_store() -> Iterator[MockS3Store]:
    with MockS3Store() as store:
        threading.Thread(target=store.serve_forever).start()
        try:
            yield store
        finally:
            store.shutdown()
