"""The Twinstore client. See docs/clients.md."""

from .client import Client
from .dispatcher import ClientConfig, Priority
from .errors import TwinstoreError
from .records import Add, CommitResult, Delete, Mutation, Page, Put, Record, Value

__all__ = [
    "Add",
    "Client",
    "ClientConfig",
    "CommitResult",
    "Delete",
    "Mutation",
    "Page",
    "Priority",
    "Put",
    "Record",
    "TwinstoreError",
    "Value",
]
