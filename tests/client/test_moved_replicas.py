"""Which URLs a client learns, and so sends its token to. No test here opens a connection."""

import pytest

from stickystats import Client
from stickystats.client.endpoint import Response

CONFIGURED_URL, MOVED_URL = "https://127.0.0.1:1", "https://127.0.0.1:2"


def create_client(directory, url=CONFIGURED_URL, token="secret"):
    (path := directory / "client.toml").write_text(f'urls = ["{url}"]\ntoken = "{token}"\n')
    return Client.from_config(path)


def receive_header(client, header):
    response = Response(200, {"Moved-Replicas": header}, b"")
    client._pool._learn_moved_replicas(client._pool._endpoints[0], response)


def list_urls(client):
    return sorted(endpoint.url for endpoint in client._pool._get_endpoint_order())


def test_later_process_has_the_latest_valid_url(tmp_path):
    receive_header(create_client(tmp_path), f"r2={MOVED_URL}/earlier")
    receive_header(create_client(tmp_path), f"r2={MOVED_URL}&r3=invalid&r4&=")
    assert list_urls(create_client(tmp_path)) == [CONFIGURED_URL, MOVED_URL]


@pytest.mark.parametrize("change", ["forged", "truncated", "token", "urls"])
def test_file_is_ignored_unless_this_configuration_wrote_it(tmp_path, change):
    receive_header(create_client(tmp_path), f"r2={MOVED_URL}")
    content = (path := tmp_path / "client.toml.moved").read_text()
    forged_content = content.replace(MOVED_URL, f"{MOVED_URL}/other")
    path.write_text({"forged": forged_content, "truncated": content[:-5]}.get(change, content))
    url = f"{CONFIGURED_URL}/other" if change == "urls" else CONFIGURED_URL
    assert list_urls(create_client(tmp_path, url, "other" if change == "token" else "secret")) == [
        url
    ]


def test_unwritable_file_costs_only_later_processes(tmp_path):
    (tmp_path / "client.toml.moved").mkdir()
    receive_header(client := create_client(tmp_path), f"r2={MOVED_URL}")
    assert list_urls(client) == [CONFIGURED_URL, MOVED_URL]


@pytest.mark.parametrize(
    ("url", "learned_url"),
    [(CONFIGURED_URL, "http://127.0.0.1:2"), ("http://127.0.0.1:1", MOVED_URL)],
)
def test_sender_and_learned_url_both_need_tls(tmp_path, url, learned_url):
    receive_header(client := create_client(tmp_path, url), f"r2={learned_url}")
    assert list_urls(client) == [url]
