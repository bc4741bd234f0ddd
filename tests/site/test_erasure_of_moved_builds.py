"""An erasure is not confirmed while a moved build directory holds rows."""

import socket
from unittest.mock import create_autospec

import pytest

from stickystats.site.server.methods import Build
from stickystats.steward.client import StewardClient
from stickystats.steward.erasure import erase_retired_rows


@pytest.mark.parametrize(
    "is_parent_recreated",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the parent is identified by its path"
            ),
        ),
    ],
)
def test_erasure_reports_a_moved_build(tmp_path, is_parent_recreated):
    (site_directory := tmp_path / "site").mkdir()
    (build_directory := tmp_path / "copy" / ".publish-a").mkdir(parents=True)
    (build_directory / "rows").write_text("withdrawn rows")
    client = create_autospec(StewardClient, instance=True)
    client.call_replicas.return_value = {"site-01-r1": None}
    client.call_replica.return_value = [Build(socket.gethostname(), str(build_directory))]
    build_directory.parent.rename(tmp_path / "moved")
    if is_parent_recreated:
        build_directory.parent.mkdir()
    failures = erase_retired_rows(client, site_directory)
    assert list(failures) == [f"{socket.gethostname()}:{build_directory}"]
