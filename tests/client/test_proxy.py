"""Logins and targets of CONNECT, against a proxy that refuses them."""

import ssl
import threading

import pytest

from stickystats.client.endpoint import Endpoint, Request
from stickystats.client.errors import ConfigurationError
from stickystats.client.failover import Failover
from stickystats.client.proxy import TunnelConnection, has_untested_login, select_proxy
from tests.support.organisations import start_proxy


def test_no_probe_overlaps_the_first_login(monkeypatch):
    """The request connects only after the failover has passed its first time to probe."""
    may_connect, probed_endpoints = threading.Event(), []
    connect, wait_for_response = TunnelConnection.connect, Failover._wait_for_response

    def release_request(self, timeout_s, *ready_lists):
        if timeout_s:
            may_connect.set()
        return wait_for_response(self, timeout_s, *ready_lists)

    monkeypatch.setattr(TunnelConnection, "connect", lambda it: may_connect.wait() and connect(it))
    monkeypatch.setattr(Failover, "_wait_for_response", release_request)
    monkeypatch.setattr(Failover, "_start_probes", lambda _, it, __: probed_endpoints.extend(it))
    with start_proxy([]) as proxy:
        url = proxy.url.replace("secret", "expired")
        endpoints = [Endpoint(f"https://127.0.0.1:{port}", None, url) for port in (1, 2, 3)]
        failover = Failover(endpoints, Request("GET", "/", None, {}), 0, is_hedged=True)
        assert isinstance(failover.wait_for_result(60)[1], ConfigurationError)
    assert (probed_endpoints, proxy.refused_targets) == ([], ["127.0.0.1:1"])


def test_accepted_login_allows_probes_even_if_the_handshake_fails():
    with start_proxy([]) as target:
        port = target.server_address[1]
        with start_proxy([f"127.0.0.1:{port}"]) as proxy:
            proxy.is_closed = True  # It accepts the login, and relays nothing.
            target.finish_request = lambda *_: None
            with pytest.raises(OSError):
                TunnelConnection(
                    proxy.url, "127.0.0.1", port, ssl.create_default_context()
                ).connect()
            assert not has_untested_login(proxy.url)


def test_ipv6_address_has_brackets_only_in_the_target(monkeypatch):
    with start_proxy([]) as proxy, pytest.raises(ConfigurationError):
        url = proxy.url.replace("secret", "expired")
        TunnelConnection(url, "::1", 1, ssl.create_default_context()).connect()
    assert proxy.refused_targets == ["[::1]:1"]
    monkeypatch.setenv("https_proxy", url)
    monkeypatch.setenv("no_proxy", "::1")
    assert (select_proxy("[::1]:1", None), select_proxy("[::2]:1", None)) == (None, url)
