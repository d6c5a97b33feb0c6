"""Patches of the Python client, for tests of its connections."""

import itertools
from contextlib import AbstractContextManager
from unittest import mock


def delay_resends(seconds: float) -> AbstractContextManager:
    """A stall of the machine then causes neither a hedge nor a missed probe."""
    return mock.patch.multiple("twinstore.call", MIN_HEDGE_DELAY_SECONDS=seconds, FIRST_PROBE_DELAY_SECONDS=seconds)


def rank_urls_in_order() -> AbstractContextManager:
    return mock.patch("twinstore.node_table.random.random", side_effect=(index / 1000 for index in itertools.count()))
