"""Calls that fail only after a timeout. A short one can expire too early on a busy machine."""

import re

import pytest

from stickystats.steward.client import StewardClient

TIMEOUTS_S = (1, 4, 16, 64)


def check_timeout_error(error_type, pattern, call):
    """`call(timeout_s)` always raises. Return the first error that `pattern` matches."""
    for timeout_s in TIMEOUTS_S:
        with pytest.raises(error_type) as error:
            call(timeout_s)
        if re.search(pattern, str(error.value)):
            return error.value
    raise AssertionError(f"{pattern!r} does not match {error.value}")


def shorten_coordinator_timeout(monkeypatch, timeout_s):
    """A steward's other calls keep their timeout."""
    wait_for_coordinator = StewardClient.wait_for_coordinator

    def wait_briefly(client, *arguments):
        client._timeout_s = timeout_s
        wait_for_coordinator(client, *arguments)

    monkeypatch.setattr(StewardClient, "wait_for_coordinator", wait_briefly)
