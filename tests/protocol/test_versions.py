from importlib.metadata import version
from typing import get_args

from stickystats.query.statistics.model import Kind
from stickystats.versions import (
    MAX_PROTOCOL_VERSION,
    MIN_PROTOCOL_VERSION,
    PACKAGE_VERSION,
    PROTOCOL_VERSIONS,
)


def test_package_version_is_the_installed_one():
    assert version("stickystats") == PACKAGE_VERSION


def test_each_statistic_kind_belongs_to_one_version():
    kinds = [kind for item in PROTOCOL_VERSIONS.values() for kind in item.statistic_kinds]
    assert sorted(kinds) == sorted(get_args(Kind))


def test_previous_protocol_version_is_supported():
    """Only the upgrade to version 9 is not rolling."""
    assert max(9, MAX_PROTOCOL_VERSION - 1) >= MIN_PROTOCOL_VERSION
