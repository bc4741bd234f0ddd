"""An invalid argument is an error, and never acts as a default."""

import json
from decimal import Decimal
from math import inf, nan
from unittest.mock import Mock

import numpy as np
import pandas as pd
import pytest
from typer.testing import CliRunner

from stickystats import Cases, Client, Codes, Count, Edges, Histogram
from stickystats.cli.main import create_app
from stickystats.client.connections import ConnectionPool
from stickystats.client.errors import ConfigurationError, InvalidRequest
from tests.support.results import EXACT, create_result

URLS = ["http://127.0.0.1:1"]


class RequestSent(Exception):
    """Holds the body of a request in place of sending it."""


@pytest.fixture(autouse=True)
def client(monkeypatch):
    def raise_body(pool, method, path, body=None, **options):
        raise RequestSent(body and json.loads(body))

    monkeypatch.setattr(ConnectionPool, "send_request", raise_body)
    return Client(URLS, "secret")


def encode_statistic(statistic):
    with pytest.raises(RequestSent) as sent:
        Client(URLS, "secret").release("patients", [statistic])
    return sent.value.args[0]["statistics"][0]


@pytest.mark.parametrize(
    "value",
    [nan, inf, np.float32(nan), np.datetime64("NaT", "D"), pd.NaT, pd.NA, Decimal("NaN")],
    ids=repr,
)
def test_missing_value_is_refused_in_every_argument(client, value):
    for call in (
        lambda: client.count("patients", where=value, rho=1),
        lambda: client.count("patients", epsilon=value, rho=1),
        lambda: client.count("patients", rho=1, output=value),
        lambda: client.mean("patients", "age", upper=value, rho=1),
        lambda: client.mean("patients", "age", by=value, rho=1),
        lambda: client.release("patients", [{"kind": "count", "where": value, "rho": 1}]),
        lambda: client.release("patients", [Count(rho=1)], snapshot=value),
        lambda: client.release("patients", [Count(rho=1)], idempotency_key=value),
        lambda: client.estimate("patients", [Count(where=value, rho=1)]),
        lambda: client.pin_snapshot("patients", value),
        lambda: client.search(value),
        lambda: client.search(dataset=value),
        lambda: client.search(limit=value),
        lambda: client.get_analyst(value),
        lambda: client.create_analyst("rina", {"patients": value}),
        lambda: client.create_analyst("rina", expires_at=value),
        lambda: client.replace_token("rina", expires_at=value),
        lambda: client.set_quota("rina", {"patients": value}),
        lambda: client.update_quota("rina", {"patients": value}),
        lambda: client.set_default_quota("patients", value),
    ):
        with pytest.raises(InvalidRequest):
            call()


@pytest.mark.parametrize("create_axis", [Cases, lambda cases: {"cases": cases}])
def test_set_of_cases_is_refused(create_axis):
    with pytest.raises(InvalidRequest, match="must be a list"):
        encode_statistic(Histogram(create_axis({"smoker", "age > 60"}), rho=1))


@pytest.mark.parametrize("value", ["", []])
@pytest.mark.parametrize("method", [Client.create_analyst, Client.set_quota, Client.update_quota])
def test_quota_must_be_a_mapping(client, method, value):
    with pytest.raises(TypeError, match="must be a mapping"):
        method(client, "rina", value)


def test_quota_can_be_a_list_of_pairs(client):
    with pytest.raises(RequestSent) as sent:
        client.set_quota("rina", [("patients", 1)])
    assert sent.value.args[0] == {"patients": 1}


def test_bytes_and_array_limits_are_refused(client):
    with pytest.raises(InvalidRequest, match="type bytes"):
        client.release("patients", [Count(rho=1)], purpose=b"")
    with pytest.raises(InvalidRequest, match="limit"):
        client.search(limit=np.array([nan]))


def test_false_value_is_not_an_absent_one(client):
    with pytest.raises(TypeError):
        client.create_analyst("rina", 0)
    with pytest.raises(InvalidRequest):
        client.pin_snapshot("patients", "")
    with pytest.raises(RequestSent) as sent:
        client.release("patients", [Count(rho=1)], snapshot="")
    assert sent.value.args[0]["snapshot"] == ""


@pytest.mark.parametrize("name", ["timeout_s", "retry_timeout_s", "on_progress"])
@pytest.mark.parametrize("value", [nan, -1, "5"])
def test_invalid_option_is_refused(name, value):
    with pytest.raises(ConfigurationError, match=name):
        Client(URLS, "secret", **{name: value})


@pytest.mark.parametrize("name", ["sampling_error", "per_site"])
@pytest.mark.parametrize("value", [nan, 2, "false"])
def test_invalid_flag_is_refused(name, value):
    result = create_result({"kind": "histogram", "by": [{"column": "sex"}], **EXACT}, [1, 2, 3])
    with pytest.raises(ValueError, match=name):
        result.get_proportions("sex", **{name: value})


@pytest.mark.parametrize("key", ["study\u20131", "a\nb", ""])
def test_invalid_idempotency_key_is_refused(client, key):
    with pytest.raises(InvalidRequest, match="idempotency_key"):
        client.release("patients", [Count(rho=1)], idempotency_key=key)


def test_null_axes_stay_null():
    assert encode_statistic({"kind": "count", "by": None})["by"] is None


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("count patients --where age>64 --where age<80 --rho 1", "takes one value"),
        ("count patients --rho 1 --rho=2", "takes one value"),
        ("derive totals saved.json --statistic 0 --statistic 1", "takes one value"),
        ("analyst quota rina patients=1 patients=none", "more than one quota"),
    ],
)
def test_repeated_value_is_a_usage_error(line, message):
    result = CliRunner().invoke(create_app(line.split()[0]), line.split())
    assert result.exit_code == 2 and message in result.output


def test_set_is_sent_in_one_order(client):
    codes = [f"{number:03}" for number in range(30)]
    with pytest.raises(RequestSent) as sent:
        client.histogram("patients", [Codes("drug", set(codes)), Edges("age", {100, 9, 18})], rho=1)
    code_axis, age_axis = sent.value.args[0]["statistics"][0]["by"]
    assert (code_axis["values"], age_axis["edges"]) == (codes, [9, 18, 100])


@pytest.mark.parametrize("where", ["age >= 65) OR (smoker", "TRUE) OR (note = '(' "])
def test_filter_cannot_escape_its_cohort(client, where):
    cohort = {"define": {"cohort": "first(drugs)"}}
    with pytest.raises(InvalidRequest, match="where: "):
        client.count("patients", where=where, cohort=cohort, rho=1)


def test_code_search_omits_an_absent_argument(client, monkeypatch):
    monkeypatch.setattr(ConnectionPool, "send_request", send := Mock(side_effect=RequestSent))
    with pytest.raises(RequestSent):
        client.search_codes("patients", "diabetes", system=None, domain=None)
    assert "None" not in send.call_args.args[1]
