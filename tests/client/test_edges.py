"""A float edge is read at its column's scale, or refused with its two readings."""

import json
from decimal import Decimal
from unittest.mock import Mock

import numpy as np
import pandas as pd
import pytest

from stickystats import Client, Edges, Histogram
from stickystats.client.connections import ConnectionPool
from stickystats.client.errors import InvalidRequest
from stickystats.client.resources import Dataset
from stickystats.query.schema.model import encode_schema, parse_schema

SCHEMA = parse_schema("""
dataset = "patients"
key = "id"
[columns]
age = { type = "integer", min = 0, max = 120 }
Dose = { type = "decimal", scale = 2, min = -500, max = 500 }
""")


@pytest.fixture
def client(monkeypatch):
    dataset = Dataset("patients", json.loads(encode_schema(SCHEMA)), None, "roster", [])
    monkeypatch.setattr(Client, "get_dataset", Mock(return_value=dataset))
    monkeypatch.setattr(ConnectionPool, "send_request", Mock(side_effect=NotImplementedError))
    return Client(["http://127.0.0.1:1"], "secret")


def send_edges(client, edges, column="dose", method=Client.release):
    """Return the edges in the body of the request."""
    with pytest.raises(NotImplementedError):
        method(client, "patients", [Histogram(Edges(column, edges), rho=1)])
    body = json.loads(ConnectionPool.send_request.call_args.args[2])
    return body["statistics"][0]["by"][0]["edges"]


@pytest.mark.parametrize("method", [Client.release, Client.estimate])
@pytest.mark.parametrize(
    "edges",
    [
        np.arange(18.5, 20.1, 0.3),
        np.arange(18.5, 80, 0.1),
        np.arange(3, 20, 0.1)[100::10],
        np.linspace(-4, 14, 181),
        np.cumsum([0.1] * 500),
        np.cumsum([-100] + [0.1] * 1010)[1000:],
        pd.Series([19.4, 19.7], dtype="float32"),
        [-1e18, 0.25, 123456789012.51],
    ],
)
def test_edge_with_one_reading_is_sent_at_the_scale(client, method, edges):
    assert send_edges(client, edges, method=method) == [round(float(edge), 2) for edge in edges]


@pytest.mark.parametrize(
    "edges",
    [
        np.arange(-3, 3, 0.1)[30:],
        -np.cumsum([-100] + [0.1] * 1010)[:999:-1],
        np.arange(100, 299, 0.01)[-5:],
        np.linspace(np.finfo(float).eps, 1, 5),
        np.arange(1, 5) + 1e-9,
        np.arange(18.5, 19.5, 0.1, dtype="float32").tolist(),
    ],
)
def test_edge_slightly_above_a_value_is_refused_until_it_is_rounded(client, edges):
    with pytest.raises(InvalidRequest, match=r"is ambiguous.*round\(edge, 2\)"):
        send_edges(client, edges)
    rounded = [round(edge, 2) for edge in edges]
    assert send_edges(client, rounded) == rounded


def test_refusal_gives_both_readings(client):
    with pytest.raises(InvalidRequest, match=r"65\.000001 of column 'age'.*'65' if.*'66' if"):
        send_edges(client, [0, 65.000001], "age")


@pytest.mark.parametrize(("start", "step"), [(18.5, 0.1), (50_000, 0.01)])
def test_computed_float32_edges_are_refused(client, start, step):
    with pytest.raises(InvalidRequest, match="digits that a float32 preserves"):
        send_edges(client, np.arange(start, start + 10 * step, step, dtype="float32"))


def test_edge_finer_than_the_scale_is_rounded_up(client):
    assert send_edges(client, [-0.5, 17.2, 100 / 3, 64.5], "age") == [0, 18, 34, 65]


def test_scale_is_fetched_once_and_only_for_a_fractional_float(client):
    edges = [0, 1.0, "1.000001", Decimal("2.000001"), 2**60 + 1]
    assert send_edges(client, edges) == [0, 1, "1.000001", "2.000001", 2**60 + 1]
    assert client.get_dataset.call_count == 0
    for column in ("DOSE", "age"):
        send_edges(client, [0.5, 2], column)
    assert client.get_dataset.call_count == 1


def test_unknown_column_is_left_to_the_server(client):
    assert send_edges(client, [0.5, 2], "height") == [0.5, 2]


def test_ambiguous_edge_of_a_defined_value_is_refused(client):
    with pytest.raises(InvalidRequest, match="of column 'change' is ambiguous"):
        send_edges(client, np.arange(-3, 3.1, 0.2), "change")
    edges = [-0.001, 0.1 + 0.2, 1 / 3]
    assert send_edges(client, edges, "change") == [-0.001, 0.3, 0.3333333333333]


@pytest.mark.parametrize("unit", ["D", "ns"])
def test_duration_is_not_sent_as_a_count_of_its_unit(client, unit):
    with pytest.raises(InvalidRequest, match="not the duration"):
        send_edges(client, np.array([0, 30], "timedelta64[D]").astype(f"timedelta64[{unit}]"))


def test_time_is_sent_alike_in_every_unit(client):
    days = np.array(["2020-01-01", "2021-01-01"], "datetime64[D]")
    assert send_edges(client, days.astype("M8[ns]")) == send_edges(client, days.astype("M8[s]"))
