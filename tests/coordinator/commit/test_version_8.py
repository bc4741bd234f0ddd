"""What a coordinator and its sites do before and after they have protocol version 8."""

from unittest.mock import Mock

import pytest
from stickystats.site.state.steward.command_versions import convert_command

from stickystats.coordinator.state import commands
from stickystats.protocol import messages
from stickystats.protocol.state_format import STATE_FORMAT
from stickystats.query.events.event_order import rank_added_columns
from stickystats.query.schema.model import decode_schema, encode_schema
from stickystats.site.state.commands import (
    ApproveSchemas,
    CreateDataset,
    PinRoster,
    PinTransitionalRoster,
    UpdatePolicy,
)
from stickystats.steward.client import StewardClient
from tests.coordinator.state.registry.test_schemas import create_labs_schema
from tests.simulation.direct import ROSTER, DirectGroup, HonestCoordinator
from tests.simulation.fixtures import DATASET

UPGRADE_MESSAGE = "needs protocol version 8: upgrade every replica of"


@pytest.fixture
def coordinator(monkeypatch):
    monkeypatch.setattr(DirectGroup, "protocol_version", 7)
    return HonestCoordinator()


def upgrade_group(coordinator, group):
    group.protocol_version = 8
    coordinator.exchange_messages(2000)


def test_leaders_adopt_rules_3_once_their_own_group_has_version_8(coordinator):
    groups = [coordinator.sites["site-a"], coordinator, coordinator.sites["site-b"]]
    for index, group in enumerate(groups):
        assert group.application.serialize()[0] == 3
        upgrade_group(coordinator, group)
        versions = [item.application.machine.state.rules_version for item in groups]
        assert versions == [3] * (index + 1) + [2] * (len(groups) - index - 1)
        assert group.application.serialize()[0] == STATE_FORMAT
        group.restart()


@pytest.mark.parametrize(
    "command",
    [
        commands.SetDefaultMargin(DATASET, 100),
        commands.ConfigureSignOn(None),
        commands.WithdrawItem("cohort", "diabetes", "admin"),
    ],
)
def test_new_command_is_logged_only_under_version_8(coordinator, command):
    log_length = len(coordinator.log)
    assert f"{UPGRADE_MESSAGE} the coordinator" in coordinator.submit(command).refusal.detail
    assert len(coordinator.log) == log_length
    upgrade_group(coordinator, coordinator)
    coordinator.submit(command)
    assert commands.decode_entry(coordinator.log[-1]).command == command


def test_standing_approval_needs_both_sides(coordinator):
    site, command = coordinator.sites["site-a"], UpdatePolicy(DATASET, max_dropped_sites=1)
    for group, name in ((site, "this site"), (coordinator, "the coordinator")):
        site.application.submit(command, (errors := []).append)
        assert f"{UPGRADE_MESSAGE} {name}" in str(errors[0])
        upgrade_group(coordinator, group)
    site.submit(command)
    coordinator.exchange_messages(2000)
    view = coordinator.application.machine.registry.get_view("site-a", DATASET)
    assert view.policy.max_dropped_sites == 1


def test_transitional_roster_is_an_ordinary_approval_under_version_7():
    command = PinTransitionalRoster(DATASET, ROSTER)
    assert convert_command(command, 7) == PinRoster(DATASET, ROSTER)
    assert convert_command(command, 8) == command


@pytest.mark.parametrize("is_new_dataset", [False, True])
def test_schema_with_a_sort_rank_is_not_sent_to_a_site_of_version_7(is_new_dataset):
    old, new = create_labs_schema("value"), create_labs_schema("unit", "value")
    schemas = (old, encode_schema(rank_added_columns(decode_schema(old), decode_schema(new))))
    command = ApproveSchemas(DATASET, schemas)
    if is_new_dataset:
        command = CreateDataset(ROSTER, schemas, "rho", "1")
    client = Mock(get_protocol_version=lambda: 7)
    with pytest.raises(ValueError, match=UPGRADE_MESSAGE):
        StewardClient.submit_command(client, command)
    assert not client.call_leader.called
    assert convert_command(command, 8) == command


@pytest.mark.parametrize(("version", "expected"), [(7, ()), (8, (5,))])
def test_call_to_a_site_that_has_not_reported_follows_its_logged_version(
    coordinator, version, expected
):
    coordinator.protocol_version = 8
    for site in coordinator.sites.values():
        site.protocol_version = version
    coordinator.exchange_messages(2000)
    coordinator.restart()
    links = tuple(map(coordinator.application.get_link, coordinator.sites))
    abort = messages.Abort(DATASET, (5,), reopened_attempts=(5,))
    body = coordinator.application.driver.caller._convert_body(abort, links)
    assert body.reopened_attempts == expected
