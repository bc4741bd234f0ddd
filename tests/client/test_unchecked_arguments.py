"""Invalid arguments that the client still accepts."""

import pytest

from stickystats import Client, Histogram
from stickystats.client.connections import ConnectionPool
from stickystats.client.errors import InvalidRequest, NotFound
from stickystats.client.statistics import encode_request


@pytest.mark.xfail(strict=True, reason="`dataset` is not checked if `snapshot` is given")
def test_pinning_an_unknown_dataset_is_an_error(monkeypatch):
    def raise_not_found(*arguments, **options):
        raise NotFound("there is no dataset 'patient'")

    monkeypatch.setattr(ConnectionPool, "send_request", raise_not_found)
    with pytest.raises(NotFound):
        Client(["http://127.0.0.1:1"], "secret").pin_snapshot("patient", "b" * 64)


@pytest.mark.xfail(strict=True, reason="a set is sent in an order that differs between processes")
def test_set_of_cases_is_refused():
    statistic = Histogram({"cases": {"smoker", "age > 60"}}, rho=1)
    with pytest.raises(InvalidRequest):
        encode_request("patients", [statistic], None, None)
