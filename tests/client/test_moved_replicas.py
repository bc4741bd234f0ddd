"""Which URLs a client learns, and so sends its token to."""

import pytest

from stickystats import Client
from tests.client.test_client import DOCUMENT, SAVED, build_problem, start_server  # noqa: F401


def write_config(directory, url, token="secret"):
    (path := directory / "client.toml").write_text(f'urls = ["{url}"]\ntoken = "{token}"\n')
    return path


def list_urls(client):
    return sorted(endpoint.url for endpoint in client._pool._get_endpoint_order())


def build_announcement(header):
    return 200, DOCUMENT, {"Moved-Replicas": header}


@pytest.fixture
def servers(start_server, tmp_path):  # noqa: F811
    """A client of `tmp_path` has learned the second server's URL from the first."""
    moved = start_server(SAVED)
    configured = start_server(build_announcement(f"r2={moved.url}"))
    with Client.from_config(write_config(tmp_path, configured.url)) as client:
        client.get_release("aa")
    return configured, moved


def test_later_process_fails_over_to_a_learned_url(servers, tmp_path):
    configured, moved = servers
    configured.responses.append(build_problem(503, "unavailable"))
    with Client.from_config(tmp_path / "client.toml") as client:
        assert client.get_release("aa").id == "aa"
    assert len(moved.requests) == 1


@pytest.mark.parametrize("change", ["forged", "truncated", "token", "urls"])
def test_file_is_ignored_unless_this_configuration_wrote_it(servers, tmp_path, change):
    (configured, moved), path = servers, tmp_path / "client.toml.moved"
    content = path.read_text()
    forged_content = content.replace(moved.url, f"{moved.url}/other")
    path.write_text({"forged": forged_content, "truncated": content[:-5]}.get(change, content))
    url = f"{configured.url}/other" if change == "urls" else configured.url
    config_path = write_config(tmp_path, url, "other" if change == "token" else "secret")
    assert list_urls(Client.from_config(config_path)) == [url]


def test_second_move_replaces_the_first(servers, tmp_path):
    configured, moved = servers
    for server in servers:
        server.responses[:] = [build_announcement(f"r2={moved.url}/new&r3=invalid&r4&=")]
    with Client.from_config(tmp_path / "client.toml") as client:
        client.get_release("aa")
        assert list_urls(client) == sorted([configured.url, f"{moved.url}/new"])


@pytest.mark.parametrize(
    ("url", "learned_url"),
    [("https://127.0.0.1:1", "http://127.0.0.1:2"), ("http://127.0.0.1:1", "http://host.invalid")],
)
def test_learned_url_never_removes_the_encryption(url, learned_url):
    client = Client([url], "secret")
    client._pool._add_moved_endpoints({"r2": learned_url})
    assert list_urls(client) == [url]
