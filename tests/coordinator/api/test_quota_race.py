"""A quota change that is concurrent with the analyst's creation."""

import asyncio
import json
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from stickystats.coordinator.api.endpoints.analysts import AnalystHandlers
from stickystats.coordinator.state.commands import SetQuota, UpdateQuota
from tests.simulation.fixtures import ADMINISTRATOR, DATASET
from tests.support.coordinator_log import CoordinatorLog


@pytest.mark.parametrize("method_name", ["set_quota", "update_quota"])
def test_accepted_quota_change_applies_after_a_concurrent_creation(method_name):
    log, outcomes = CoordinatorLog(), []

    async def apply_command(command, call):
        log.create_analyst("ada", "5")
        outcomes.append(log.submit_command(command))

    backend = SimpleNamespace(machine=log.machine, apply_command=apply_command)
    body = json.dumps({DATASET: "0"}).encode()
    request = SimpleNamespace(match_info={"name": "ada"}, body=body, call=None)
    asyncio.run(getattr(AnalystHandlers(backend, AsyncMock()), method_name)(request))
    [outcome] = outcomes
    assert outcome.refusal or log.machine.admission.ledger.quotas.get_total("ada", DATASET) == 0


@pytest.mark.parametrize("command_type", [SetQuota, UpdateQuota])
def test_log_refuses_a_quota_for_an_administrator(command_type):
    log = CoordinatorLog()
    outcome = log.submit_command(command_type(ADMINISTRATOR, {DATASET: "0"}))
    assert outcome.refusal.code == "invalid_request"
    assert log.submit_command(command_type(ADMINISTRATOR, {DATASET: None})).refusal is None
