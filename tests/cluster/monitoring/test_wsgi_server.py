"""The metrics exporter bounds the number and the age of its connections."""

import socket
from http.client import HTTPConnection

import pytest

from stickystats.cluster.monitoring import wsgi_server


@pytest.fixture
def address():
    def answer_request(environment, start_response):
        start_response("200 OK", [])
        return [b"metrics"]

    with wsgi_server.start_server(answer_request, "127.0.0.1", 0, None) as server:
        yield server.server_address
        server.shutdown()


def test_scrape_replaces_the_oldest_idle_connection(address, monkeypatch):
    monkeypatch.setattr(wsgi_server, "MAX_CONNECTIONS", 1)
    monkeypatch.setattr(wsgi_server, "CONNECTION_TIMEOUT_S", 3600)
    with socket.create_connection(address, 60) as idle_connection:
        scrape = HTTPConnection(*address)
        scrape.request("GET", "/")
        assert scrape.getresponse().read() == b"metrics"
        assert idle_connection.recv(1) == b""


def test_connection_ends_at_its_deadline(address, monkeypatch):
    monkeypatch.setattr(wsgi_server, "CONNECTION_TIMEOUT_S", 0)
    with socket.create_connection(address, 60) as connection:
        assert connection.recv(1) == b""
