"""The period cap under a clock that is idle, ahead or behind, and the work of a vote."""

import itertools

import pytest
from msgspec.structs import replace

from stickystats.site.state import commands
from stickystats.site.state.model import MILLISECONDS_PER_DAY
from stickystats.site.state.spending import (
    MAX_RECORDED_DAY_COUNT,
    MILLISECONDS_PER_HOUR,
    get_period_spending,
)
from tests.simulation.attempt_calls import Commit, join_calls
from tests.simulation.direct import SITE_NAMES, HonestSite, create_prepare
from tests.simulation.fixtures import DATASET, PROBE_QUERIES

TODAY = 20_000


@pytest.fixture
def spend_on_day():
    """Return a function that tries to spend half of a 30-day cap, and returns whether it could."""
    site, numbers, queries = HonestSite(SITE_NAMES[0], "10"), itertools.count(1), [*PROBE_QUERIES]
    site.submit(commands.UpdatePolicy(DATASET, period_cap="0.2", period_days=30))

    def try_release(day, coordinator_day=None):
        site.application._responder._get_time_ms = lambda: int(day * MILLISECONDS_PER_DAY)
        call = join_calls(create_prepare(number := next(numbers), queries[:1]))
        time_ms = int((coordinator_day or day) * MILLISECONDS_PER_DAY)
        [vote] = site.send_calls(replace(call, time_ms=time_ms))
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


def measure_hours(site, hour_count):
    for _ in range(hour_count):
        site.flush(MILLISECONDS_PER_HOUR)


@pytest.mark.parametrize("offsets_days", [(400, 400), (400, 0)])
def test_spending_counts_for_one_period_after_a_clock_was_ahead(spend_on_day, offsets_days):
    assert spend_on_day(*(TODAY + offset for offset in offsets_days))
    assert spend_on_day(TODAY)
    for day in (TODAY + 30, TODAY + 60):
        measure_hours(spend_on_day.site, 30 * 24)
        spend_on_day.site.restart()
        spend_on_day.site.application.tick(spend_on_day.site.now_ms)
        spend_on_day.site.application.set_leadership(True)
        assert not spend_on_day(day)
        measure_hours(spend_on_day.site, 1)
        assert [spend_on_day(day) for _ in range(3)] == [True, True, False]
    measure_hours(spend_on_day.site, 31 * 24)
    assert get_period_spending(spend_on_day.site.dataset, TODAY + 400) == 0


@pytest.mark.parametrize("offsets_days", [[-40], [-400], [-40, -400], [-40, -39], [-40, -1, 0]])
def test_spending_under_a_clock_behind_counts_after_its_correction(spend_on_day, offsets_days):
    assert spend_on_day(TODAY)
    assert sum(spend_on_day(TODAY + offset) for offset in offsets_days) == 1
    assert not spend_on_day(TODAY + 1)
    assert not spend_on_day(TODAY + 29)
    assert spend_on_day(TODAY + 31) and spend_on_day(TODAY + 31)


def test_steward_command_under_a_clock_ahead_does_not_extend_the_period(spend_on_day):
    spend_on_day.site.application._get_time_ms = lambda: (TODAY + 30) * MILLISECONDS_PER_DAY
    spend_on_day.site.submit(commands.UpdatePolicy(DATASET, is_paused=False))
    assert spend_on_day(TODAY) and spend_on_day(TODAY)
    assert spend_on_day(TODAY + 30)


def test_clock_behind_by_less_than_the_idle_time_keeps_the_cap(spend_on_day):
    assert spend_on_day(TODAY - 90)
    assert spend_on_day(TODAY - 40, TODAY) and spend_on_day(TODAY - 40, TODAY)
    assert not spend_on_day(TODAY)
    assert not spend_on_day(TODAY + 29)
    assert spend_on_day(TODAY + 30)


def test_clock_skew_at_midnight_does_not_extend_the_period(spend_on_day):
    assert spend_on_day(TODAY) and spend_on_day(TODAY + 0.999, TODAY + 1.001)
    assert not spend_on_day(TODAY + 29)
    assert spend_on_day(TODAY + 30)


def test_coordinator_clock_ahead_affects_only_the_spending_of_that_day(spend_on_day):
    assert spend_on_day(TODAY, TODAY + 400) and spend_on_day(TODAY)
    measure_hours(spend_on_day.site, 30 * 24)
    assert not spend_on_day(TODAY + 30)
    measure_hours(spend_on_day.site, 1)
    assert [spend_on_day(TODAY + 30) for _ in range(3)] == [True, True, False]
    assert not spend_on_day(TODAY + 59)
    assert spend_on_day(TODAY + 60)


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
    site.send_calls(Commit(DATASET, 1), Commit(DATASET, 2))
    site.dataset.attempts = attempts = CountingDict(site.dataset.attempts)
    site.send_calls(create_prepare(600, queries, floor=3))
    assert (len(attempts), attempts.item_count) == (598, 0)
