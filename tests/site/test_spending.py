"""The period cap under a clock that is idle, ahead or behind, and the work of a vote."""

import itertools

import pytest

from stickystats.privacy.amounts import parse_amount
from stickystats.site.state import commands
from stickystats.site.state.model import MILLISECONDS_PER_DAY
from stickystats.site.state.spending import MAX_RECORDED_DAY_COUNT, get_period_spending
from tests.simulation.attempt_calls import Commit
from tests.simulation.direct import SITE_NAMES, HonestSite, create_prepare
from tests.simulation.fixtures import DATASET, PROBE_QUERIES

TODAY = 20_000


@pytest.fixture
def spend_on_day():
    """Return a function that tries to spend half of a 30-day cap, and returns whether it could."""
    site, numbers, queries = HonestSite(SITE_NAMES[0], "10"), itertools.count(1), [*PROBE_QUERIES]
    site.submit(commands.UpdatePolicy(DATASET, period_cap="0.2", period_days=30))

    def try_release(day):
        site.application._responder._get_time_ms = lambda: day * MILLISECONDS_PER_DAY
        [vote] = site.send_calls(create_prepare(number := next(numbers), queries[:1]))
        if vote.refusal is None:
            site.send_calls(Commit(DATASET, number))
            queries.pop(0)
        return vote.refusal is None

    try_release.site = site
    return try_release


def test_idle_site_accepts_the_first_request_of_a_new_period(spend_on_day):
    assert [spend_on_day(TODAY) for _ in range(3)] == [True, True, False]
    assert spend_on_day(TODAY + 30)


@pytest.mark.parametrize("step_days", [400, -400])
def test_clock_step_erases_no_spending(spend_on_day, step_days):
    assert spend_on_day(TODAY) and spend_on_day(TODAY)
    spend_on_day(TODAY + step_days)
    assert not spend_on_day(TODAY)
    assert not spend_on_day(TODAY + 29)


def test_spending_under_a_clock_ahead_counts_for_one_period(spend_on_day):
    assert spend_on_day(TODAY + 400) and spend_on_day(TODAY + 400)
    assert not spend_on_day(TODAY)
    assert not spend_on_day(TODAY + 29)
    assert spend_on_day(TODAY + 30)


@pytest.mark.parametrize("offsets_days", [[-40], [-400], [-40, -400], [-40, -39]])
def test_spending_under_a_clock_behind_counts_after_its_correction(spend_on_day, offsets_days):
    assert spend_on_day(TODAY)
    assert sum(spend_on_day(TODAY + offset) for offset in offsets_days) == 1
    assert not spend_on_day(TODAY + 1)
    assert not spend_on_day(TODAY + 29)
    assert spend_on_day(TODAY + 31) and spend_on_day(TODAY + 31)


def test_spending_does_not_accumulate_on_the_day_that_a_clock_ahead_had_read(spend_on_day):
    assert all(spend_on_day(TODAY + offset) for offset in (100, 0, 40, 69, 99))
    assert get_period_spending(spend_on_day.site.dataset, TODAY + 100) == parse_amount("0.2")


@pytest.mark.xfail(strict=True, reason="a site cannot tell this step of its clock from idle time")
def test_clock_behind_by_less_than_the_idle_time_keeps_the_cap(spend_on_day):
    assert spend_on_day(TODAY - 90)
    assert spend_on_day(TODAY - 40) and spend_on_day(TODAY - 40)  # The true date is TODAY.
    assert not spend_on_day(TODAY)


def test_recorded_days_are_bounded():
    site = HonestSite(SITE_NAMES[0])
    for day in range(2 * MAX_RECORDED_DAY_COUNT):
        site.application.machine.ledger.add_spending(site.dataset, 1, day)
    assert min(site.dataset.spending_by_day) == MAX_RECORDED_DAY_COUNT


def test_raising_the_floor_does_not_iterate_over_the_backlog():
    class CountingDict(dict):
        item_count = 0

        def __iter__(self):
            self.item_count += len(self)
            return super().__iter__()

    site, queries = HonestSite(SITE_NAMES[0]), PROBE_QUERIES[:1]
    site.send_calls(*(create_prepare(number, queries, floor=1) for number in range(1, 600)))
    site.dataset.attempts = attempts = CountingDict(site.dataset.attempts)
    site.send_calls(create_prepare(600, queries, floor=3))
    assert (len(attempts), attempts.item_count) == (598, 0)
