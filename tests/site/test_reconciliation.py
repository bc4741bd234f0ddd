from types import SimpleNamespace

import pytest

from stickystats.protocol.messages import (
    ChargedStatistics,
    DatasetOffer,
    DatasetView,
    HistoryPage,
    Policy,
)
from stickystats.site.server.steward.history_server import GetLocalState, LocalState
from stickystats.steward.reconciliation import compare_ledgers

DEFINITION = b'{"kind":"count","epsilon":"0.1","version":1}'
EMPTY_VIEW = HistoryPage(None, 0)
JOINED_VIEW = HistoryPage(
    None,
    0,
    views={"patients": DatasetView(bytes(16), "1", Policy(), (), None, {})},
    offers={"patients": DatasetOffer("epsilon", (), ())},
)


def create_client(*view_pages):
    """Return the client of an empty site, for which the coordinator has one charge."""
    views = iter(view_pages)

    def call_leader(request):
        if isinstance(request, GetLocalState):
            return LocalState(None, {}, {}, {}, {}, [], [])
        if request.section == "view":
            return next(views)
        if request.section == "catalogue" and request.cursor == 0:
            return HistoryPage(None, 0, (ChargedStatistics("patients", "s0", (DEFINITION,)),), 1)
        return HistoryPage(None, 0, (), request.cursor)

    return SimpleNamespace(call_leader=call_leader, read_ledger=list)


def test_dataset_that_the_coordinator_logs_during_the_comparison_is_included():
    with compare_ledgers(create_client(EMPTY_VIEW, JOINED_VIEW)) as comparison:
        assert [draw.cost for draw in comparison.iterate_differences("coordinator")] == ["0.1"]
        assert list(comparison.remote.offers) == ["patients"]


def test_charge_of_an_unknown_dataset_is_refused():
    client = create_client(EMPTY_VIEW, EMPTY_VIEW)
    with pytest.raises(ValueError, match="unknown dataset 'patients'"), compare_ledgers(client):
        pass
