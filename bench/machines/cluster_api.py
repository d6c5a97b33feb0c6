"""Reads a cluster's status and statistics through one node."""

import json
import ssl
import urllib.request
from pathlib import Path
from typing import Any


class Cluster:
    """Calls go to the last node of `site`, which must stay up."""

    def __init__(self, config_path: Path, site: str) -> None:
        config = json.loads(config_path.read_text())
        self.url = config["sites"][site][-1]
        self.headers = {"Content-Type": "application/json", "Authorization": f"Bearer {config['token']}"}
        tls = ssl.create_default_context(cafile=config_path.parent / config["ca_file"])
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
        )

    def call_method(self, method: str, request: dict[str, Any]) -> dict[str, Any]:
        url = f"{self.url}/twinstore.v1.{method}"
        http_request = urllib.request.Request(url, json.dumps(request).encode(), self.headers)
        with self.opener.open(http_request, timeout=5) as response:
            reply: dict[str, Any] = json.load(response)
        return reply

    def get_status(self) -> dict[str, Any]:
        return self.call_method("AdminService/GetStatus", {"omitVolumes": True})


def has_full_redundancy(summary: dict[str, Any]) -> bool:
    """`summary` is a status reply's VolumeSummary."""
    copy_counts = summary.get("countByHealthyCopies", [])
    return bool(sum(copy_counts[summary.get("targetCopies", 0) :]) == summary.get("volumeCount"))
