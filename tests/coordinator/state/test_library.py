"""The limits of named cohorts and code sets."""

import pytest

from stickystats.coordinator.state.commands import SaveItem
from stickystats.coordinator.state.model import CoordinatorState, Refused
from stickystats.coordinator.state.registry import library
from stickystats.coordinator.state.registry.library import Library


class MemoryRecords(dict):
    put = dict.__setitem__


def build_command(name, analyst, index, size_bytes=10):
    return SaveItem("cohort", name, analyst, f"Title {index}", "d", "", b" " * size_bytes)


@pytest.mark.parametrize(
    ("version_count", "build_item"),
    [
        (library.MAX_VERSIONS, lambda index: ("a", "ada", index)),
        (32, lambda index: ("a", "ada", index, 1 << 20)),
        (8192, lambda index: (f"a{index}", "ada", 0)),
    ],
)
def test_version_beyond_a_limit_changes_nothing(version_count, build_item):
    records = MemoryRecords()
    items = Library(CoordinatorState(), records)
    for index in range(version_count):
        items.apply(build_command(*build_item(index)))
    expected_records = dict(records)
    with pytest.raises(Refused) as error:
        items.apply(build_command(*build_item(version_count)))
    assert error.value.refusal.code == "too_large" and records == expected_records
    items.apply(build_command("other", "bob", 0))
    assert items.get_version("cohort", "other", None).author == "bob"
