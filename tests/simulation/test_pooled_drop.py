"""A site is dropped after its yes vote on a pooled release that the other sites have committed."""

import numpy as np
import pytest

from tests.simulation import fixtures
from tests.simulation.attacks import decrypt_reply
from tests.simulation.direct import SITE_NAMES
from tests.simulation.test_cheating_coordinator import commit_attempt, get_refusal
from tests.simulation.test_pooled import create_call, create_site, pin_roster


@pytest.fixture
def dropped_release():
    """Return the sites, the first attempt and its replies, once the second one is committed."""
    sites, call = [create_site(name) for name in SITE_NAMES], create_call()
    assert get_refusal(sites[2], call) is None
    replies = {site.name: commit_attempt(site, call) for site in sites[:2]}
    for site in sites[:2]:
        commit_attempt(site, create_call(1, pin_roster(site, SITE_NAMES[:2])))
    return sites, call, replies


def test_dropped_site_can_still_open_the_first_draw(dropped_release):
    """So a refund would let the coordinator read two draws for one charge, with honest sites."""
    sites, call, replies = dropped_release
    replies[sites[2].name] = commit_attempt(sites[2], call)
    opened = [decrypt_reply(SITE_NAMES, [call.release_id], name, replies)[0] for name in SITE_NAMES]
    noisy = [fixtures.get_expected_values(name, "s0", *call.definitions) for name in SITE_NAMES]
    totals = [np.frombuffer(b"".join(values), "<i8").sum() for values in (opened, noisy)]
    assert totals[0] == totals[1]
    assert sites[0].get_account() == ("0.01", "0")
