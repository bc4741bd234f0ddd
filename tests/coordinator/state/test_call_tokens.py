"""A replica that was paused submits a call after its token has been revoked."""

from stickystats.coordinator.api.messages import ApiRequest
from stickystats.coordinator.api.requests import parse_call
from stickystats.coordinator.state import commands
from tests.support.coordinator_log import CoordinatorLog


def test_late_write_of_a_revoked_administrator_has_no_effect():
    log = CoordinatorLog()
    log.submit_command(commands.CreateAnalyst("ada", b"ada", True))
    call = parse_call("a" * 32 + ".0", ApiRequest("POST /v1/analysts", b"ada", {}, {}, None, b""))
    log.submit_command(commands.SetToken("ada", None))
    command = commands.CreateAnalyst("bob", b"bob")
    log.apply_entry(commands.Submission(b"paused", 1, 1, 0, command, call=call))
    assert log.machine.state.sessions[b"paused"].outcomes[1].refusal.code == "unauthenticated"
    assert "bob" not in log.machine.state.analysts
