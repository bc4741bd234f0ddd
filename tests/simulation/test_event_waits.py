"""The delay of one event release holds up no other release, in virtual time."""

from stickystats.site.commit.votes import delegation
from tests.simulation.fixtures import EVENT_QUERIES, SCALED_QUERIES
from tests.simulation.groups import SiteGroup
from tests.simulation.profile import PRESETS
from tests.simulation.runner import DELEGATE_ALL_CALLS
from tests.simulation.test_wan import HEALTHY_WAIT_MS, delay_jobs
from tests.simulation.wan import WanSimulation

DELAY_MS = 5000


def create_world(monkeypatch):
    monkeypatch.setitem(PRESETS, "wan", PRESETS["wan"] | PRESETS["events"])
    return WanSimulation()


def test_releases_that_arrive_together_do_not_wait_for_the_longest_delay(monkeypatch):
    world, run_draw_job = create_world(monkeypatch), SiteGroup._run_draw_job

    def run_later(self, node, job):
        is_delayed = job.has_events and len(job.statistics) > 1
        node.call_later(is_delayed * DELAY_MS, run_draw_job, self, node, job)

    monkeypatch.setattr(SiteGroup, "_run_draw_job", run_later)
    cheap = [[query] for query in EVENT_QUERIES[2:9]]
    waits_ms = world.time_releases(*cheap[:4], EVENT_QUERIES[:2], *cheap[4:], SCALED_QUERIES)
    assert waits_ms.pop(4) > DELAY_MS
    assert max(waits_ms) < 2 * HEALTHY_WAIT_MS


def test_busy_leader_does_not_delegate_a_delay_that_outlasts_its_timeout(monkeypatch):
    for name, value in DELEGATE_ALL_CALLS.items():
        monkeypatch.setattr(delegation, name, value)
    world = create_world(monkeypatch)
    delay_jobs(monkeypatch, DELAY_MS)
    assert DELAY_MS < world.time_releases(EVENT_QUERIES[:1])[0] < DELAY_MS + 2 * HEALTHY_WAIT_MS
