"""A slow site gets few resends, and a lost call is resent soon nevertheless."""

import itertools
import math
from random import Random

import pytest

from stickystats.coordinator.commit import resends
from stickystats.protocol.messages import Prepare, Votes
from tests.simulation.groups import SiteGroup
from tests.simulation.wan import ROUND_TRIP_MS, WanSimulation

RELEASE_COUNT = 35
INTERVAL_MS = 100


@pytest.fixture
def world():
    return WanSimulation("unreplicated_wan")


def delay_first_site(world, monkeypatch, delays_ms):
    run_draw_job, site = SiteGroup._run_draw_job, next(iter(world.sites.values()))

    def run_later(self, node, job):
        node.call_later(next(delays_ms) if self is site else 0, run_draw_job, self, node, job)

    monkeypatch.setattr(SiteGroup, "_run_draw_job", run_later)
    return site


def time_steady_releases(world):
    requests = [[query] for query in itertools.islice(world.queries, RELEASE_COUNT)]
    assert len(requests) == RELEASE_COUNT
    return world.time_releases(*requests, interval_ms=INTERVAL_MS)


@pytest.mark.parametrize(("first_delay_ms", "step_ms"), [(300, 0), (0, 60)])
def test_resends_to_a_slow_site_are_limited_by_its_tokens(
    world, monkeypatch, first_delay_ms, step_ms
):
    delay_first_site(world, monkeypatch, itertools.count(first_delay_ms, step_ms))
    duration_ms = RELEASE_COUNT * INTERVAL_MS + max(time_steady_releases(world))
    resend_count = world.coordinator.get_leader().application.driver.caller.resend_count
    assert resend_count <= resends.MAX_TOKEN_COUNT + duration_ms / resends.TOKEN_INTERVAL_MS


def get_resend_ages_ms(get_duration_ms, lost_index):
    """Send a call every 200 ms. Return, by index, each resent call's age at its first resend."""
    limiter, resent_ages_ms = resends.ResendLimiter(), {}
    answer_times_ms = {index: 200 * index + get_duration_ms(index) for index in range(300)}
    answer_times_ms[lost_index] = math.inf
    for now_ms in range(0, 60_000, 50):
        for index, answer_ms in list(answer_times_ms.items()):
            sent_ms = 200 * index
            if now_ms >= answer_ms:
                limiter.record_answer(sent_ms, answer_times_ms.pop(index))
                continue
            is_overdue = now_ms >= sent_ms + 500 and index not in resent_ages_ms
            if is_overdue and (limiter.is_lost(sent_ms, now_ms) or limiter.take_token(now_ms)):
                resent_ages_ms[index] = now_ms - sent_ms
    return resent_ages_ms


@pytest.mark.parametrize("seed", range(3))
def test_calls_that_overtake_each_other_in_a_backlog_are_not_resent(seed):
    random = Random(seed)
    resent_ages_ms = get_resend_ages_ms(lambda _: random.uniform(1000, 4000), lost_index=200)
    assert resent_ages_ms.pop(200) <= resends.OVERTAKEN_DURATION_RATIO * 4000
    assert [index for index in resent_ages_ms if index >= 50] == []


@pytest.mark.parametrize("lost_type", [Prepare, Votes])
def test_loss_at_a_site_without_tokens_is_detected_by_a_later_answer(world, monkeypatch, lost_type):
    scan_ms, indexes = 100, itertools.count()
    site = delay_first_site(world, monkeypatch, itertools.repeat(scan_ms))
    world.is_lost = lambda sender, recipient, content: (
        type(content) is lost_type
        and site in (sender.group, recipient.group)
        and next(indexes) == RELEASE_COUNT // 2
    )
    waits_ms = time_steady_releases(world)
    added_ms = max(waits_ms) - min(waits_ms)
    assert ROUND_TRIP_MS < added_ms < 2 * (ROUND_TRIP_MS + scan_ms) < resends.MIN_SILENCE_MS


@pytest.mark.parametrize("lost_type", [Prepare, Votes])
def test_needed_resends_use_up_no_token(world, lost_type):
    site, indexes = next(iter(world.sites.values())), itertools.count()
    [healthy_ms] = world.time_releases()
    world.is_lost = lambda sender, recipient, content: (
        type(content) is lost_type
        and site in (sender.group, recipient.group)
        and next(indexes) % 2 == 0
    )
    for _ in range(int(3 * resends.MAX_TOKEN_COUNT)):
        assert ROUND_TRIP_MS < world.time_releases()[0] - healthy_ms < 2 * ROUND_TRIP_MS
