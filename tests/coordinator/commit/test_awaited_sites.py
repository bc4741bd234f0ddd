"""Which sites delay a coordinator replica's first API calls after a rollback."""

import asyncio
from types import SimpleNamespace

from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.state import commands
from tests.simulation.fixtures import DATASET
from tests.support.rollbacks import RestorableCoordinator

SITE = "site-b"


def test_dropped_site_delays_no_call_after_a_restore():
    async def is_awaiting_sites():
        host = SimpleNamespace(application=coordinator.application)
        return Backend("coordinator-r1", host).is_awaiting_sites()

    coordinator = RestorableCoordinator()
    with coordinator.roll_back_on_exit(silent_site=SITE):
        pass
    assert asyncio.run(is_awaiting_sites())
    others = tuple(name for name in coordinator.sites if name != SITE)
    coordinator.submit(commands.ProposeRoster(DATASET, others))
    coordinator.settle_messages(SITE)
    for name in others:
        [approval] = coordinator.list_approvals(name)
        coordinator.sites[name].submit(approval.create_command(None))
    coordinator.settle_messages(SITE)
    assert coordinator.machine.state.outdated_sites == [SITE]
    assert not asyncio.run(is_awaiting_sites())
