"""The drop of a site that is up supersedes no pooled attempt that a site can have charged."""

from stickystats.coordinator.state.drops.supersession import Supersession
from tests.simulation.groups import SiteGroup
from tests.simulation.profile import PRESETS
from tests.simulation.test_simulation import run_passing_seeds


def test_pooled_release_is_charged_once_if_the_dropped_site_is_up(monkeypatch):
    profile = {"fault_names": ("transfer_leadership",), "failure_rate": 0, "pooled_rate": 1}
    monkeypatch.setitem(PRESETS, "pooled_drops", PRESETS["pooled_drops"] | profile)
    monkeypatch.setattr(SiteGroup, "shut_down", lambda group: setattr(group, "is_offline", False))
    superseded, supersede_request = [], Supersession._supersede_request

    def record_request(self, old, network_id, keeps_votes):
        if old.attempt and not keeps_votes:
            superseded.append(old)
        supersede_request(self, old, network_id, keeps_votes)

    monkeypatch.setattr(Supersession, "_supersede_request", record_request)
    counters = run_passing_seeds(range(30), "pooled_drops")
    assert superseded and not any(request.vote_signatures for request in superseded)
    assert not counters["charge of a dropped site settled"]
