"""An erasure is not confirmed while a moved build directory holds rows."""

import socket
from unittest.mock import create_autospec

import pytest

from stickystats.runtime.net.rpc import RpcUnavailable
from stickystats.site.server.methods import Build, RecordBuild
from stickystats.steward.builds import create_build_directory
from stickystats.steward.client import StewardClient
from stickystats.steward.erasure import erase_retired_rows


@pytest.fixture
def client():
    """Its one replica keeps `builds`, and misses each deletion while `is_down`."""
    client = create_autospec(StewardClient, instance=True)
    client.builds, client.is_down, client.replica_names = set(), False, []

    def call_replicas(request, timeout_s):
        if client.is_down:
            return {"site-01-r1": RpcUnavailable("no answer")}
        if isinstance(request, RecordBuild):
            (client.builds.discard if request.is_erased else client.builds.add)(request.build)
        return {"site-01-r1": None}

    client.call_replicas.side_effect = call_replicas
    client.call_replica.side_effect = lambda *_: list(client.builds)
    return client


@pytest.mark.parametrize("move", ["parent", "parent_and_recreate", "build"])
def test_erasure_reports_a_moved_build_until_it_runs_there(tmp_path, client, move):
    (site_directory := tmp_path / "site").mkdir()
    (moved_directory := tmp_path / "moved").mkdir()
    (build_directory := tmp_path / "copy" / ".publish-a").mkdir(parents=True)
    (build_directory / "rows").write_text("withdrawn rows")
    client.builds.add(Build(socket.gethostname(), str(build_directory)))
    if move == "build":
        build_directory.rename(moved_directory / build_directory.name)
    else:
        build_directory.parent.rename(moved_directory)
    if move == "parent_and_recreate":
        build_directory.parent.mkdir()
    for _ in range(2):
        failures = erase_retired_rows(client, site_directory)
        assert list(failures) == [f"{socket.gethostname()}:{build_directory}"]
    assert erase_retired_rows(client, moved_directory) == {}
    assert not client.builds and not list(moved_directory.iterdir())


def test_record_of_a_finished_command_does_not_fail_an_erasure(tmp_path, client):
    with create_build_directory(client, tmp_path, "people") as build_directory:
        (build_directory / "store").mkdir()
        (build_directory / "store" / "rows").write_text("withdrawn rows")
        client.is_down = True
    (tombstone,) = tmp_path.iterdir()
    assert client.builds and not list(tombstone.iterdir())
    client.is_down = False
    assert erase_retired_rows(client, tmp_path) == {}
    assert not client.builds and not tombstone.exists()
