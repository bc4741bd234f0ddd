"""The roster that `pooled_max_colluding` refers to, after the withdrawal of an approved one."""

import pytest
from msgspec.structs import replace

from stickystats.protocol.messages import DatasetOffer
from stickystats.protocol.roster import get_roster_id
from stickystats.site.state.commands import UpdatePolicy
from stickystats.site.state.steward.policy_update import select_pooled_roster, update_policy
from tests.simulation.direct import ROSTER, SITE_NAMES
from tests.simulation.fixtures import DATASET
from tests.simulation.test_cheating_coordinator import get_refusal
from tests.simulation.test_pooled import create_call, create_site, pin_roster


def test_steward_selects_the_roster_and_the_coordinator_cannot():
    site, command = create_site(), UpdatePolicy(DATASET, pooled_max_colluding=0)
    offer = DatasetOffer("rho", (), (ROSTER, pin_roster(site, SITE_NAMES[:2])))
    assert select_pooled_roster(site.dataset, command, offer) == command
    offer = replace(offer, rosters=(ROSTER,))
    with pytest.raises(ValueError, match="--confirm-roster"):
        select_pooled_roster(site.dataset, command, offer)

    command = replace(command, confirmed_roster_id=get_roster_id(ROSTER))
    with pytest.raises(ValueError, match="--confirm-roster"):  # As version 0.5.0 logged it.
        update_policy(site.dataset, command, site.application.machine.get_roster)
    site.submit(select_pooled_roster(site.dataset, command, offer))
    assert get_refusal(site, create_call(0)) is None
