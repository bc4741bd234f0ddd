"""Results that are rendered together equal those rendered one at a time."""

import numpy as np
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from stickystats.protocol.results import plan_result, render_result, render_small_results
from stickystats.query.statistics.codec import encode_statistic
from tests.support import strategies

SITE_KEYS = (b'"a"', b'"b"', b'"c"')


@settings(deadline=None, suppress_health_check=list(HealthCheck))
@given(st.data(), st.sampled_from([3, 10**4, 2**50]), st.integers(0, 2**32))
def test_batch_has_the_bytes_of_single_results(data, max_value, seed):
    schema = data.draw(strategies.schemas())
    statistics = data.draw(st.lists(strategies.statistics(schema), min_size=2, max_size=8))
    plans = [plan_result(encode_statistic(item), item, len(SITE_KEYS)) for item in statistics]
    random = np.random.default_rng(seed)
    tables = [
        random.integers(-max_value // 3, max_value, (len(SITE_KEYS), statistic.value_count))
        for statistic in statistics
    ]
    expected = [
        b"".join(render_result(plan, SITE_KEYS, table))
        for plan, table in zip(plans, tables, strict=True)
    ]
    assert render_small_results(plans, SITE_KEYS, tables) == expected
