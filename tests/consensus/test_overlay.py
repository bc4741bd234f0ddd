"""Scans of recent writes over a checkpoint."""

import random
from itertools import islice
from types import SimpleNamespace

import pytest

from stickystats.consensus.storage import overlay as overlay_module
from stickystats.consensus.storage.overlay import Overlay


def select_items(records, prefix, start):
    return sorted(
        it for it in records.items() if it[0].startswith(prefix) and it[0] >= prefix + start
    )


def create_overlay(stored):
    overlay = Overlay(SimpleNamespace(scan=lambda *bounds: iter(select_items(stored, *bounds))))
    overlay.begin_entry(1)
    return overlay


@pytest.mark.parametrize("seed", range(10))
def test_scan_equals_that_of_a_dictionary(seed):
    generator, stored, expected, frozen_rows = random.Random(seed), {}, {}, None
    overlay = create_overlay(stored)

    def generate_key(max_length):
        return bytes(generator.choices(b"\0ab\xff", k=generator.randint(0, max_length)))

    for step in range(300):
        key = generate_key(4)
        expected[key] = b"%d" % step
        overlay.put(key, expected[key])
        if generator.random() < 0.1 and frozen_rows is None:
            frozen_rows = overlay.freeze_rows()
        elif generator.random() < 0.1 and frozen_rows is not None:
            stored |= {row.key: row.value for row in frozen_rows}
            overlay.release_frozen_rows()
            frozen_rows = None
        bounds = generate_key(3), generate_key(2)
        assert list(overlay.scan(*bounds)) == select_items(expected, *bounds)


def test_short_scan_sorts_few_of_the_recent_keys(monkeypatch):
    generator, overlay, sorted_counts = random.Random(0), create_overlay({}), []
    for _ in range(20_000):
        overlay.put(b"d" + generator.randbytes(32), b"")

    def count_sorted(items):
        sorted_counts.append(len(result := sorted(items)))
        return result

    monkeypatch.setattr(overlay_module, "sorted", count_sorted, raising=False)
    assert len(list(islice(overlay.scan(b"", b"d\x10"), 32))) == 32
    assert 0 < sum(sorted_counts) < 600
