import numpy as np
import pyarrow as pa
import pytest

from stickystats.ingest.values.columns import ABSENT, ParseCache


@pytest.mark.parametrize("max_size", [0, 20, 1000])
def test_integers_and_dates_have_the_results_of_their_texts(max_size):
    results = {}
    cache = ParseCache(
        lambda text: results.setdefault(text, len(results)) if text else None, max_size
    )
    generator = np.random.default_rng(max_size)
    for data_type in [pa.int32(), pa.date32(), pa.int64(), pa.uint8()] * 5:
        low = 0 if data_type == pa.uint8() else -50
        values = pa.array(
            generator.integers(low, 50, 40, np.int32), mask=generator.random(40) < 0.2
        )
        array = values.cast(data_type)[generator.integers(41) :]
        actual = cache.parse_array(array).tolist()
        assert actual == [results.get(text, ABSENT) for text in array.cast(pa.string()).tolist()]
