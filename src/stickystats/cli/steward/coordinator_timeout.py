"""Handling of a coordinator that does not confirm a steward's change in time."""

from collections.abc import Iterator
from contextlib import contextmanager

from stickystats.cli.common.messages import print_warning
from stickystats.steward.client import CoordinatorTimeout


@contextmanager
def tolerate_coordinator_timeout() -> Iterator[None]:
    """For changes that the site enforces, which take effect without the coordinator."""
    try:
        yield
    except CoordinatorTimeout as error:
        print_warning(str(error))
