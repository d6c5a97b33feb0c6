"""The Twinstore client. See docs/clients.md."""

from .client import Client
from .dispatcher import ClientConfig, Priority
from .errors import TwinstoreError
from .records import Add, Change, ChangePage, CommitResult, Delete, Mutation, Page, Put, Record, Value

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
    "TwinstoreError",
    "Value",
]
