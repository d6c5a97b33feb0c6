"""The contents of client.json."""

import json
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

Priority = Literal["counter", "batch", "report"]


@dataclass(frozen=True)
class ClientConfig:
    sites: Mapping[str, Sequence[str]]
    ca_file: str | Path
    token: str = ""
    home_site: str = ""
    office: str = ""
    crl_file: str | Path = ""

    def __post_init__(self) -> None:
        if not self.sites or not all(self.sites.values()):
            raise ValueError("sites must map each site to at least one URL")
        if self.home_site and self.home_site not in self.sites:
            raise ValueError(f"home_site is {self.home_site!r}; expected one of {list(self.sites)}")
        if not self.token or not all("!" <= character <= "~" for character in self.token + self.office):
            raise ValueError("token is required, and token and office must be printable ASCII without spaces")

    def __repr__(self) -> str:
        return f"ClientConfig(sites={self.sites}, home_site={self.home_site!r})"

    @classmethod
    def read_file(cls, path: str | Path) -> "ClientConfig":
        try:
            fields = json.loads(Path(path).read_bytes())
        except json.JSONDecodeError as error:
            raise ValueError(f"{path}: invalid JSON: {error}") from None
        fields.pop("version", None)
        fields["ca_file"] = str(Path(path).parent / fields["ca_file"])
        if fields.get("crl_file"):
            fields["crl_file"] = str(Path(path).parent / fields["crl_file"])
        return cls(**fields)
