"""A history page's position covers the site's proposed events, so its views must have them too."""

from stickystats.protocol.messages import HistoryQuery
from tests.simulation.fixtures import DATASET
from tests.support.rollbacks import RestorableCoordinator


def test_history_query_waits_for_the_proposed_event_of_its_site(monkeypatch):
    coordinator, proposals, pages = RestorableCoordinator(), [], []
    with monkeypatch.context() as context:
        context.setattr(coordinator, "propose", proposals.append)
        coordinator.publish_snapshot("site-a", "s1")
        coordinator.sites["site-a"].application.query_history(
            HistoryQuery(1, "view", 0), pages.append
        )
        coordinator.exchange_messages()
    coordinator.log += proposals
    coordinator.exchange_messages()
    assert [page.views[DATASET].current_snapshot for page in pages] == ["s1"]
