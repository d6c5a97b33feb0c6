"""The Twinstore client. See docs/clients.md."""

from .client import Client
from .config import ClientConfig, Priority
from .errors import TwinstoreError
from .records import Add, Change, ChangePage, CommitResult, Delete, Mutation, Page, Put, Record, Totals, Value
from .scans import Snapshot
from .transaction import Transaction

__all__ = [
    "Add",
    "Change",
    "ChangePage",
    "Client",
    "ClientConfig",
    "CommitResult",
    "Delete",
    "Mutation",
    "Page",
    "Priority",
    "Put",
    "Record",
    "Snapshot",
    "Totals",
    "Transaction",
    "TwinstoreError",
    "Value",
]
