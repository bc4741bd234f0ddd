"""A rollback loses a pending request that no site has received."""

from unittest.mock import Mock

import pytest

from stickystats.client.client import Client
from stickystats.client.errors import NotFound, RolledBack, Unauthenticated, Unavailable

PENDING = Mock(status=202, headers={}, body=b'{"id": "%s", "waiting_for": []}' % (b"a" * 64))
INVITED = Unavailable("error", 503, ["site-new"])


@pytest.mark.parametrize(
    ("responses", "expected_methods"),
    [
        ([PENDING, NotFound, Unauthenticated], ["POST", "GET", "POST"]),
        ([PENDING, NotFound, PENDING, NotFound], ["POST", "GET", "POST", "GET"]),
        ([NotFound], ["POST"]),
        ([PENDING, INVITED, Unauthenticated], ["POST", "GET", "POST"]),
        ([PENDING, INVITED, PENDING, INVITED], ["POST", "GET", "POST", "GET"]),
        ([PENDING, Unavailable], ["POST", "GET"]),
        ([INVITED], ["POST"]),
        ([PENDING, RolledBack, NotFound], ["POST", "GET", "POST"]),
        ([PENDING, RolledBack, PENDING, RolledBack, NotFound], ["POST", "GET"] * 2 + ["POST"]),
    ],
)
def test_lost_request_is_sent_again_once_with_its_key(monkeypatch, responses, expected_methods):
    responses = [item("error") if isinstance(item, type) else item for item in responses]
    send_request = Mock(side_effect=responses)
    with Client(["http://127.0.0.1:1"], "token") as client:
        monkeypatch.setattr(client._pool, "send_request", send_request)
        with pytest.raises(type(responses[-1])):
            client.release("patients", [{"kind": "count", "rho": "0.01"}], idempotency_key="key")
    calls = send_request.call_args_list
    assert [call.args[0] for call in calls] == expected_methods
    assert all(call.args[2] == calls[0].args[2] for call in calls if call.args[0] == "POST")
    assert all("key" in call.kwargs["headers"].values() for call in calls[::2])
