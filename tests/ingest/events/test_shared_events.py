"""Sketches of files that have more events than a sketch holds."""

import numpy as np
import pytest

from stickystats.ingest.events.shared_events import EventSketches


@pytest.mark.parametrize(
    ("ranges", "expected"),
    [
        ({"a": (0, 100_000), "b": (100_000, 200_000)}, None),
        ({"a": (0, 100_000), "b": (90_000, 200_000)}, None),
        ({"a": (0, 100_000), "b": (100_000, 200_000), "c": (20_000, 110_000)}, ("a", "c")),
        ({"a": (0, 200_000), "b": (5_000, 10_000)}, ("a", "b")),
    ],
)
def test_copy_is_a_file_that_mostly_overlaps_another(ranges, expected):
    generator = np.random.default_rng(0)
    positions, starts, codes = (generator.integers(0, it, 200_000) for it in (500, 100, 1000))
    sketches = EventSketches(ranges)
    for name, bounds in ranges.items():
        for rows in np.array_split(generator.permutation(np.arange(*bounds)), 7):
            sketches.add_events(name, positions[rows], {"start": starts[rows], "code": codes[rows]})
    assert sketches.find_copy() == expected
