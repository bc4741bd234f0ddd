"""A site's rollback excuses only the refusals that it can have caused."""

import pytest

from tests.simulation.analysts import Analysts
from tests.simulation.model import Change, SiteModel
from tests.simulation.runner import run_seeds
from tests.simulation.scheduler import Scheduler


def add_changes(setting, *times_ms):
    """The value of each change is its time."""
    setting.changes += [Change(time_ms, time_ms, time_ms + 1, time_ms + 2) for time_ms in times_ms]


def create_restored_site(*change_times_ms):
    """Return a site with a backup at 100 ms, a rollback at 200 ms and a restore at 300 ms."""
    site = SiteModel(scheduler := Scheduler(), "rho", 0, None)
    for setting in (site.total, site.snapshot):
        add_changes(setting, *change_times_ms)
    scheduler.now_ms = 200
    site.record_rollback(100)
    site.restored_ms = 300
    return site


@pytest.mark.parametrize(
    ("later_times_ms", "expected"), [((), {50, 150}), ((250,), {150}), ((350,), set())]
)
def test_restore_merges_only_the_values_of_the_backup_and_the_coordinator(later_times_ms, expected):
    site = create_restored_site(20, 50, 120, 150)
    add_changes(site.total, *later_times_ms)
    assert set(site.list_merged_values(site.total, 400)) == expected


def test_sources_are_missing_only_between_a_lost_publication_and_the_next_one():
    assert not create_restored_site(50).may_lack_sources(400)
    site = create_restored_site(150)
    assert site.may_lack_sources(400)
    add_changes(site.snapshot, 250)
    assert not site.may_lack_sources(400)


@pytest.fixture(scope="module")
def lost_no_vote_seed():
    """Return the first seed in which a rollback loses a justified no vote, and causes a refusal."""
    for seed in range(600):
        counters, failures = run_seeds([seed], "lost_votes")
        assert not failures
        if counters["no vote lost"]:
            return seed
    pytest.fail("no seed loses a no vote")


@pytest.mark.parametrize("defect", ["no cause", "before the backup", "after the rollback"])
def test_invalid_no_vote_does_not_excuse_a_refusal(monkeypatch, lost_no_vote_seed, defect):
    record_no_vote = Analysts._record_no_vote

    def record_invalid_no_vote(self, *arguments):
        with monkeypatch.context() as context:
            if defect == "no cause":
                context.setattr(Analysts, "_has_refusal_cause", lambda *arguments: False)
            else:
                time_ms = 0 if defect == "before the backup" else 10**9
                context.setattr(self._world.scheduler, "now_ms", time_ms)
            record_no_vote(self, *arguments)

    monkeypatch.setattr(Analysts, "_record_no_vote", record_invalid_no_vote)
    _, [failure] = run_seeds([lost_no_vote_seed], "lost_votes")
    assert "refused without cause" in failure.message


def test_lost_no_vote_is_found_beside_an_equal_request_on_another_snapshot():
    counters, failures = run_seeds([1721483])
    assert not failures and counters["no vote lost"] >= 2
