"""The drop of a site that is up leaves no decided release without its document."""

from tests.simulation.groups import SiteGroup
from tests.simulation.profile import PRESETS
from tests.simulation.test_simulation import run_passing_seeds


def test_decided_release_gets_its_document_if_the_dropped_site_is_up(monkeypatch):
    profile = {"fault_names": ("transfer_leadership",), "failure_rate": 0, "pooled_rate": 1}
    monkeypatch.setitem(PRESETS, "pooled_drops", PRESETS["pooled_drops"] | profile)
    monkeypatch.setattr(SiteGroup, "shut_down", lambda group: setattr(group, "is_offline", False))
    counters = run_passing_seeds(range(30), "pooled_drops")
    assert counters["request withdrawn by a drop"]
    assert counters["release unpublished at a drop"] and not counters["decision without a document"]
