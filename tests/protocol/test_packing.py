import numpy as np
import pytest
from hypothesis import given, strategies

from stickystats.ingest.table import MAX_ROWS
from stickystats.privacy.amounts import parse_cost
from stickystats.privacy.noise import sample_noise
from stickystats.protocol import packing
from stickystats.protocol.packing import get_code_size, get_packed_size, pack_values, unpack_values
from stickystats.query.statistics.model import EdgesAxis, Measure, Statistic
from tests.support.documents import create_mechanism


def create_statistic(cell_count, cost="epsilon=1", kind="histogram", **fields):
    axis = EdgesAxis("age", "integer", 0, tuple(range(cell_count + 1)), False)
    measure = None if kind == "histogram" else Measure("bmi", "decimal", 1, 150, 600)
    return Statistic(kind, parse_cost(cost), axes=(axis,), measure=measure, **fields)


@strategies.composite
def generate_values(draw):
    limit = 2 ** draw(strategies.integers(0, 63))
    return draw(strategies.lists(strategies.integers(-limit, limit - 1), min_size=1, max_size=200))


@given(generate_values(), strategies.integers(0, 2**62))
def test_values_within_the_total_fit_and_unpack_unchanged(values, slack):
    size_bytes = get_code_size(len(values), sum(values) - len(values) * min(values) + slack)
    expected = np.array(values, "<i8").tobytes()
    packed = pack_values(expected, size_bytes)
    assert len(packed) == size_bytes
    assert unpack_values(packed, len(values)) == expected


@given(generate_values())
def test_any_size_gives_the_exact_values_or_none(values):
    expected = np.array(values, "<i8").tobytes()
    for size_bytes in (-8, 2**40, *range(len(expected) + 40)):
        if (packed := pack_values(expected, size_bytes)) is not None:
            assert (len(packed), unpack_values(packed, len(values))) == (size_bytes, expected)


@pytest.mark.parametrize("packed", [b"", bytes(7), bytes(64), b"\xff" * 64, b"\xff" * 4096])
def test_malformed_code_is_refused(packed):
    with pytest.raises(ValueError, match="value_count=20"):
        unpack_values(packed, 20)


@pytest.mark.parametrize("cost", ["epsilon=0.000001", "epsilon=5", "rho=0.000000001", "rho=1"])
@pytest.mark.parametrize("kind", ["histogram", "mean", "variance"])
@pytest.mark.parametrize("cell_count", [256, 20_000])
def test_largest_store_fits_however_its_rows_are_distributed(cost, kind, cell_count):
    statistic, key = create_statistic(cell_count, cost, kind), bytes(32)
    size_bytes = get_packed_size([statistic], packing.MAX_ROW_COUNT)
    count, sensitivity = statistic.value_count, statistic.sensitivity
    for occupied_count in (1, 2, count // 2, count - 1, count):
        values = sample_noise(key, key, key, statistic.cost, sensitivity, count)
        values[:occupied_count] += MAX_ROWS * sensitivity // occupied_count
        assert unpack_values(pack_values(values.tobytes(), size_bytes), count) == values.tobytes()


def test_large_histogram_takes_under_13_bits_per_cell():
    size_bytes = get_packed_size([create_statistic(20_000)], packing.USUAL_MAX_ROW_COUNT)
    assert 0 < 8 * size_bytes < 13 * 20_000


def test_small_and_pooled_releases_are_not_packed():
    pooled = create_statistic(20_000, "rho=1", pooled=create_mechanism(3, 1))
    for statistic in (create_statistic(255), pooled):
        assert get_packed_size([statistic], packing.MAX_ROW_COUNT) == 0
