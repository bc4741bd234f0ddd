"""A late copy of a steward's command has no effect."""

import pytest

from stickystats.runtime.net.rpc import RpcError
from stickystats.site.server.methods import SubmitCommand
from stickystats.site.state.commands import SetBudget
from stickystats.steward.client import StewardClient


def set_budget(client, total):
    client.submit_command(SetBudget("people", "epsilon", total))


def test_late_copy_does_not_undo_a_later_command(network, monkeypatch):
    site, requests = network.sites[0], []
    with StewardClient(network.directory / site) as client:
        call_leader = client.call_leader

        def record_request(request):
            if isinstance(request, SubmitCommand):
                requests.append(request)
                if request.command.total == "2000":
                    raise RpcError("this copy is delayed beyond the command's timeout")
            return call_leader(request)

        monkeypatch.setattr(client, "call_leader", record_request)
        set_budget(client, "1000")
        with pytest.raises(RpcError):
            set_budget(client, "2000")
        set_budget(client, "1")
        applied_request, delayed_request, _ = requests
        assert call_leader(applied_request) is not None
        assert call_leader(delayed_request) is None
    assert network.get_budget(site)["total"] == "1"


def test_command_is_sent_again_if_another_overtakes_it(network, monkeypatch):
    site, other_totals = network.sites[0], ["3", "4"]
    directory = network.directory / site
    with StewardClient(directory) as client, StewardClient(directory) as other_client:
        call_leader = client.call_leader

        def overtake_request(request):
            if isinstance(request, SubmitCommand) and other_totals:
                set_budget(other_client, other_totals.pop())
            return call_leader(request)

        monkeypatch.setattr(client, "call_leader", overtake_request)
        set_budget(client, "5")
    assert (network.get_budget(site)["total"], other_totals) == ("5", [])
