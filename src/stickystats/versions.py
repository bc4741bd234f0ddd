"""The protocol versions, and what each adds.

One number covers messages, log entries, stored state and statistics. A release writes what a
version adds only after every reader supports it. docs/upgrades.md has the rules for a new version.
"""

from collections.abc import Iterable
from typing import NamedTuple

PACKAGE_VERSION = "0.8.0"


class ProtocolVersion(NamedTuple):
    package_version: str  # The first that supports it.
    rules_version: int  # Of both state machines; see `CoordinatorState` and `SiteState`.
    statistic_kinds: tuple[str, ...] = ()


PROTOCOL_VERSIONS = {
    7: ProtocolVersion("0.7.0", 2, ("count", "histogram", "mean", "variance")),
    8: ProtocolVersion("0.8.0", 3),
}
BASE_PROTOCOL_VERSION = min(PROTOCOL_VERSIONS)  # Of a group that has logged no version.
MAX_PROTOCOL_VERSION = max(PROTOCOL_VERSIONS)
MIN_PROTOCOL_VERSION = 7  # A peer that supports only earlier versions cannot connect.
RULES_VERSION = PROTOCOL_VERSIONS[MAX_PROTOCOL_VERSION].rules_version

_VERSIONS_BY_KIND = {
    kind: number
    for number, version in PROTOCOL_VERSIONS.items()
    for kind in version.statistic_kinds
}


def get_rules_version(protocol_version: int) -> int:
    """Return the latest rules that every replica of a group with `protocol_version` can apply."""
    return PROTOCOL_VERSIONS[min(protocol_version, MAX_PROTOCOL_VERSION)].rules_version


def get_required_version(statistic_kinds: Iterable[str]) -> int:
    """Return the protocol version that the coordinator and every site of a release need."""
    return max(map(_VERSIONS_BY_KIND.__getitem__, statistic_kinds), default=BASE_PROTOCOL_VERSION)


def describe_required_upgrade(feature: str, groups: str = "this group") -> str:
    return (
        f"{feature} needs protocol version 8: upgrade every replica of {groups} to "
        f"stickystats {PROTOCOL_VERSIONS[8].package_version} first"
    )
