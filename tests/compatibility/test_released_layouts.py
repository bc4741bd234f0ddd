"""The frozen rules decode the types of version 0.8.0, also those that active code shares."""

import json
from pathlib import Path

import msgspec
import pytest

from stickystats.migrations.coordinator import commands as coordinator_commands
from stickystats.migrations.coordinator.model import Account, Request
from stickystats.migrations.protocol.legacy_state import LAST_LEGACY_STATE_FORMAT
from stickystats.migrations.protocol.state_format import decode_state
from stickystats.migrations.site import commands as site_commands
from tests.compatibility.layouts import describe_layouts
from tests.simulation.replay import Replayer

RELEASED_LAYOUTS = json.loads(Path(__file__).with_name("layouts-0.8.0.json").read_text())


def test_frozen_and_shared_types_have_their_released_layouts():
    """To change a shared type, first give `migrations` its own copy."""
    layouts = describe_layouts("migrations.coordinator", "migrations.site")
    assert {"Roster", "Member", "SiteState", "Admit"} <= {item.split()[0] for item in layouts}
    assert set(layouts) - set(RELEASED_LAYOUTS) == set()


@pytest.mark.parametrize(
    ("name", "commands"), [("coordinator", coordinator_commands), ("site-a", site_commands)]
)
def test_frozen_rules_decode_the_cold_start_that_precedes_a_migration(name, commands):
    command = Replayer(name).application.create_cold_start_command()
    assert isinstance(commands.decode_entry(command), commands.RecordColdStart)


def test_legacy_state_loses_only_its_obsolete_fields():
    amount = 10**40 + 1
    encoded = msgspec.json.encode({"a": [None, {"charged": amount, "obsolete_field": 1}]})
    state_type = dict[str, list[Account | None]]
    state = decode_state(bytes([LAST_LEGACY_STATE_FORMAT]) + encoded, state_type)
    assert state == {"a": [None, Account(charged=amount)]}


def test_legacy_request_moves_its_fields_into_their_parts():
    request = Request(b"", "patients", b"", (), {}, [], attempt=7)
    request.quota.amount, request.votes.signatures, request.form.source = 5, {7: b"yes"}, b"{}"
    request.delivery.key_groups, request.legacy.rollback_id = [3], b"id"
    fields = msgspec.to_builtins(request)
    for part_name in ("form", "quota", "votes", "delivery", "legacy"):
        fields |= fields.pop(part_name)
    assert {"reserved_quota", "extra_quota", "vote_signatures", "vote_time_ms"} <= fields.keys()
    encoded = bytes([LAST_LEGACY_STATE_FORMAT]) + msgspec.json.encode(fields)
    assert decode_state(encoded, Request) == request
