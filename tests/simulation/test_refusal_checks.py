"""A site's rollback excuses only the refusals that it can have caused."""

import pytest

from tests.simulation.model.site import Change, SiteModel


def add_changes(setting, *times_ms):
    """The value of each change is its time."""
    setting.changes += [Change(time_ms, time_ms, time_ms + 1, time_ms + 2) for time_ms in times_ms]


def create_restored_site(*change_times_ms):
    """Return a site with a backup at 100 ms, a rollback at 200 ms and a restore at 300 ms."""
    site = SiteModel(0, None)
    for setting in (site.total, site.snapshot):
        add_changes(setting, *change_times_ms)
    site.record_rollback(100, 200)
    site.restored_ms = 300
    return site


@pytest.mark.parametrize(
    ("later_times_ms", "expected"), [((), {50, 150}), ((250,), {150}), ((350,), set())]
)
def test_restore_merges_only_the_values_of_the_backup_and_the_coordinator(later_times_ms, expected):
    site = create_restored_site(20, 50, 120, 150)
    add_changes(site.total, *later_times_ms)
    assert set(site.list_backup_values(site.total, 400)) == expected


def test_sources_are_missing_only_between_a_lost_publication_and_the_next_one():
    assert not create_restored_site(50).may_lack_sources(400)
    site = create_restored_site(150)
    assert site.may_lack_sources(400)
    add_changes(site.snapshot, 250)
    assert not site.may_lack_sources(400)
