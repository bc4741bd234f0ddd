"""The protocol versions, and what each adds.

One number covers messages, log entries, stored state and statistics. A release writes what a
version adds only after every reader supports it. docs/upgrades.md has the rules for a new version.
"""

from collections.abc import Iterable
from typing import NamedTuple

PACKAGE_VERSION = "0.9.0"


class ProtocolVersion(NamedTuple):
    package_version: str  # The first that supports it.
    statistic_kinds: tuple[str, ...] = ()


PROTOCOL_VERSIONS = {
    9: ProtocolVersion("0.9.0", ("count", "histogram", "mean", "variance")),
}
BASE_PROTOCOL_VERSION = 7  # Of a group that has logged no version.
MAX_PROTOCOL_VERSION = max(PROTOCOL_VERSIONS)
MIN_PROTOCOL_VERSION = 9  # A peer that supports only earlier versions cannot connect.

_VERSIONS_BY_KIND = {
    kind: number
    for number, version in PROTOCOL_VERSIONS.items()
    for kind in version.statistic_kinds
}


def get_required_version(statistic_kinds: Iterable[str]) -> int:
    """Return the protocol version that the coordinator and every site of a release need."""
    return max(map(_VERSIONS_BY_KIND.__getitem__, statistic_kinds), default=MIN_PROTOCOL_VERSION)
