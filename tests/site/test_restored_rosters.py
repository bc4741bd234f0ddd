"""What a site's restore does with rosters that are no longer active."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest

from stickystats.protocol.messages import DatasetOffer
from stickystats.site.server.steward.key_replacement import KeyReplacement
from stickystats.site.state.commands import RestoreReleases
from stickystats.steward.restore import RestorePlan
from tests.simulation.direct import ROSTER


@pytest.mark.parametrize("is_loaded", [False, True])
def test_keys_of_a_replaced_roster_are_logged_if_they_are_loaded(is_loaded):
    member = ROSTER.members[0]
    administration = SimpleNamespace(
        loaded_members=[member] * is_loaded, list_accepted_members=list
    )
    machine = SimpleNamespace(name=member.name, administration=administration)
    replica = SimpleNamespace(machine=machine, read_machine=AsyncMock(return_value=machine))
    task = KeyReplacement(replica, "r1", {}).find_new_member(RestoreReleases((), (ROSTER,)))
    assert asyncio.run(task) == (member if is_loaded else None)


def test_dataset_without_a_roster_blocks_the_restore_only_if_it_has_charges():
    comparison = MagicMock()
    comparison.local.views, comparison.local.missing_position.sequence = {}, 7
    comparison.remote.offers = {"claims": DatasetOffer("rho", (), (), ())}
    comparison.remote.views = {"claims": SimpleNamespace(schema_count=1)}
    comparison.sum_differences.return_value = {}
    assert RestorePlan(comparison).changes == ["serve again, after ledger sequence 7"]
    comparison.sum_differences.return_value = {"claims": (1, 1)}
    with pytest.raises(ValueError, match="no roster of dataset 'claims'"):
        RestorePlan(comparison)
