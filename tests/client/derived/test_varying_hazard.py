"""The coverage of a rate's interval if every event comes early."""

import numpy as np
import pytest

from tests.client.derived import test_outcome_coverage as coverage
from tests.support.results import sum_moments

ROW_COUNT, RISK, LAST_DAY = 1000, 0.4, 100


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a mean has no spread of the times")
def test_rate_covers_if_the_hazard_falls():
    event_sums, censored_sums = (
        sum_moments(np.array([day]), 0, LAST_DAY, "mean") for day in (1, LAST_DAY)
    )

    def draw_values(generator):
        counts = generator.binomial(ROW_COUNT, RISK, (coverage.TRIAL_COUNT, 1))
        return np.stack([(ROW_COUNT - counts) * censored_sums, counts * event_sums], axis=1)

    axes = [coverage.TRIALS, coverage.OUTCOME]
    fields = {"kind": "mean", "column": "days", "by": axes, "epsilon": "3.7"}
    tables = [
        result.get_rates(*coverage.EVENT, by="batch", sampling_error=True)
        for result in coverage.create_results(fields, draw_values)
    ]
    coverage.check_coverage(tables, RISK / (RISK + (1 - RISK) * LAST_DAY))
