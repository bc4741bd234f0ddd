"""The period cap under a clock that is corrected in two steps."""

import pytest

from stickystats.site.state import spending
from stickystats.site.state.commands import UpdatePolicy
from stickystats.site.state.model import RULES_VERSION
from tests.simulation.direct import SITE_NAMES, HonestSite
from tests.simulation.fixtures import DATASET

TODAY = 20_000


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="spending is shifted by the last forward step only"
)
def test_spending_under_a_clock_behind_counts_after_a_two_step_correction():
    site = HonestSite(SITE_NAMES[0], "10")
    site.submit(UpdatePolicy(DATASET, period_cap="0.2", period_days=30))
    offsets_days = (0, -40, -1, 0)
    for offset_days in offsets_days:
        spending.record_clock_day(site.dataset, TODAY + offset_days)
        spending.add_spending(site.dataset, 1, TODAY + offset_days, RULES_VERSION)
    assert spending.get_period_spending(site.dataset, TODAY) == len(offsets_days)
