"""Sketches of files that have more events than a sketch holds."""

from typing import NamedTuple

import numpy as np
import pytest

from stickystats.ingest.events.shared_events import EventSketches

EVENT_COUNT = 200_000


class NamedSource(NamedTuple):
    name: str


def describe_copy(rows_by_name, timed_names=()):
    """The files of `timed_names` have times of day."""
    generator = np.random.default_rng(0)
    positions, starts, codes, times_us = (
        generator.integers(0, it, EVENT_COUNT) for it in (500, 100, 1000, 86_400_000_000)
    )
    sketches = EventSketches(map(NamedSource, rows_by_name))
    for name, file_rows in rows_by_name.items():
        for rows in np.array_split(generator.permutation(file_rows), 7):
            columns = {"start": starts[rows], "code": codes[rows]}
            read_times = (times_us[rows] * (name in timed_names)).take
            sketches.add_events(NamedSource(name), positions[rows], columns, read_times)
    return sketches.describe_copy("labs")


def split_randomly(prefix, rows, shard_count):
    shards = np.array_split(np.random.default_rng(shard_count).permutation(rows), shard_count)
    return {f"{prefix}{index}": shard for index, shard in enumerate(shards)}


@pytest.mark.parametrize("timed_names", ["", "a", "abc"])
@pytest.mark.parametrize(
    ("ranges", "expected"),
    [
        ({"a": (0, 100_000), "b": (100_000, 200_000)}, None),
        ({"a": (0, 100_000), "b": (90_000, 200_000)}, None),
        ({"a": (0, 100_000), "b": (100_000, 200_000), "c": (20_000, 110_000)}, "a and c"),
        ({"a": (0, 200_000), "b": (5_000, 10_000)}, "a and b"),
    ],
)
def test_copy_is_a_file_that_mostly_overlaps_another(ranges, expected, timed_names):
    error = describe_copy({name: np.arange(*it) for name, it in ranges.items()}, timed_names)
    assert (error and error.partition(" have mostly")[0]) == expected


@pytest.mark.parametrize("shard_counts", [(3, 4), (20, 21), (5, 6, 7)])
def test_export_in_other_shards_is_a_copy(shard_counts):
    files = {}
    for index, count in enumerate(shard_counts):  # Each run has some newer events.
        files |= split_randomly(f"run{index}-", np.arange(100_000 + 30_000 * index), count)
    assert "nearly all events of run0-" in describe_copy(files)


@pytest.mark.parametrize("shard_count", [2, 4, 50])
@pytest.mark.parametrize("mean_count", [0.5, 1, 2, 4, 24])
def test_events_that_the_source_repeats_are_no_copy(shard_count, mean_count):
    counts = np.random.default_rng(1).poisson(mean_count, 20_000)
    rows = np.repeat(np.arange(len(counts)), counts)
    assert describe_copy(split_randomly("part", rows, shard_count)) is None
