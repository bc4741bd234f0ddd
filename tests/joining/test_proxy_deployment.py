"""Sites and analysts reach one port of the coordinator, through a proxy: docs/deployment.md."""

import asyncio
import os
import ssl
import threading
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from stickystats.client.client import Client
from stickystats.client.errors import ConfigurationError, Unavailable
from stickystats.cluster.network import init_network
from stickystats.cluster.provisioning.ports import allocate_ports
from stickystats.runtime.config import load_node_config, write_config
from stickystats.runtime.net import proxy as proxy_module
from stickystats.runtime.net.connection import Connection, dial_connection
from tests.faults.relay import Relay
from tests.support.guides import Guide
from tests.support.network import run_command, wait_until
from tests.support.organisations import start_proxy, stop_groups


@pytest.fixture(autouse=True)
def clear_proxy_variables(monkeypatch):
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    directory, guide = tmp_path_factory.mktemp("deployment"), Guide("deployment.md")
    port = 443 if os.geteuid() == 0 else allocate_ports(1)[0]
    subnet = f"127.{1 + os.getpid() // 256 % 250}.{os.getpid() % 256}"
    site_address, api_address = f"{subnet}.2:{port}", f"{subnet}.3:{port}"
    with start_proxy([site_address, api_address]) as proxy:
        try:
            guide.run_section(
                "Port 443",
                directory,
                REPLICAS=1,
                HOSTS="127.0.0.1",
                SITE_ADDRESSES=site_address,
                API_ADDRESSES=api_address,
            )
            config_path = directory / "coordinator" / "client.toml"
            yield SimpleNamespace(
                directory=directory,
                proxy=proxy,
                config_path=config_path,
                site_address=site_address,
                api_address=api_address,
            )
        finally:
            stop_groups(directory)


@pytest.fixture
def proxy(deployment):
    deployment.proxy.tunnel_targets.clear()
    deployment.proxy.refused_targets.clear()
    return deployment.proxy


def test_site_connects_through_the_proxy_and_reports_a_refused_login(deployment, proxy):
    coordinator, site, invitation = (
        deployment.directory / name for name in ("coordinator", "north", "north.json")
    )
    run_command("network", "invite", coordinator, "north", "--output", invitation)
    run_command(
        "site", "init", site, "--invitation", invitation, "--replicas", "1", "--proxy", proxy.url
    )
    run_command("cluster", "up", site)
    wait_until(lambda: " connected" in run_command("network", "status", coordinator).stdout)
    assert set(proxy.tunnel_targets) == {deployment.site_address}

    run_command("cluster", "down", site)
    config_path = site / "north-r1" / "node.toml"
    config_path.write_text(config_path.read_text().replace(":secret@", ":expired@"))
    run_command("cluster", "up", site)
    wait_until(
        lambda: "no connection" in run_command("cluster", "status", site, check=False).stdout
    )
    assert "refused the login" in run_command("cluster", "status", site, check=False).stdout
    run_command("cluster", "down", site)
    assert len(proxy.refused_targets) <= 2


def test_client_uses_the_configured_proxy_or_else_the_environment(deployment, proxy, monkeypatch):
    def count_tunnels(config_path=deployment.config_path, **options):
        proxy.tunnel_targets.clear()
        with Client.from_config(config_path, **options) as client:
            assert [analyst.name for analyst in client.list_analysts()] == ["admin"]
        return proxy.tunnel_targets.count(deployment.api_address)

    config_path = deployment.config_path.with_name("proxied.toml")
    config_path.write_text(f'proxy = "{proxy.url}"\n{deployment.config_path.read_text()}')
    assert (count_tunnels(), count_tunnels(config_path)) == (0, 1)
    monkeypatch.setenv("HTTPS_PROXY", proxy.url.removeprefix("http://"))
    assert (count_tunnels(), count_tunnels(proxy="")) == (1, 0)
    monkeypatch.setenv("NO_PROXY", deployment.api_address.partition(":")[0])
    assert count_tunnels() == 0


def test_client_does_not_repeat_a_refused_login(deployment, proxy, monkeypatch):
    monkeypatch.setenv("HTTPS_PROXY", proxy.url.replace("secret", "expired"))
    result = run_command("analyst", "list", "--config", deployment.config_path, check=False)
    assert "refused the login" in result.stderr and "expired" not in result.stderr
    assert proxy.refused_targets == [deployment.api_address]
    monkeypatch.setenv("HTTPS_PROXY", proxy.url.replace("http", "socks5"))
    with pytest.raises(ConfigurationError, match="invalid HTTPS_PROXY"):
        Client.from_config(deployment.config_path)


def test_client_names_a_proxy_that_forbids_the_coordinator(deployment):
    with start_proxy([]) as proxy, pytest.raises(Unavailable, match="CONNECT with status 403"):
        Client.from_config(
            deployment.config_path, proxy=proxy.url, retry_timeout_s=0.1
        ).list_analysts()


def test_replica_sends_six_refused_logins_in_the_first_hour(deployment, proxy, monkeypatch):
    async def dial_every_second():
        shared_proxy = proxy_module.Proxy(proxy.url.replace("secret", "expired"))
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        for now_s in range(3600):
            monkeypatch.setattr(proxy_module, "time", SimpleNamespace(monotonic=now_s.__float__))
            with pytest.raises(proxy_module.ProxyRefusal, match="407"):
                await dial_connection(
                    Connection(lambda _: None, "peer"),
                    deployment.site_address,
                    context,
                    shared_proxy,
                )

    asyncio.run(dial_every_second())
    assert len(proxy.refused_targets) == 6


@pytest.mark.parametrize(
    ("site_addresses", "message"),
    [
        (["a.example:443"], "must all differ"),
        (["b.example:443"] * 2, "each of the 1"),
        (["b.example"], "HOST:PORT"),
    ],
)
def test_init_refuses_invalid_public_addresses(tmp_path, site_addresses, message):
    with pytest.raises(ValueError, match=message):
        init_network(tmp_path, 1, None, ["127.0.0.1"], site_addresses, ["a.example:443"])


def test_replica_binds_the_listen_address_behind_a_forwarded_port(tmp_path):
    directory, (port,) = tmp_path / "coordinator", allocate_ports(1)
    with Relay(f"127.0.0.1:{port}", is_open := threading.Event(), "127.0.0.2") as relay:
        is_open.set()
        init_network(directory, 1, None, ["127.0.0.1"], api_addresses=[relay.address])
        config_path = directory / "coordinator-r1" / "node.toml"
        addresses = {relay.address: f"127.0.0.1:{port}"}
        write_config(
            config_path, replace(load_node_config(config_path), listen_addresses=addresses)
        )
        try:
            run_command("cluster", "up", directory)
            with Client.from_config(directory / "client.toml") as client:
                assert [analyst.name for analyst in client.list_analysts()] == ["admin"]
        finally:
            stop_groups(directory)
            relay.close_relay()
