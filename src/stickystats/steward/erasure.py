"""Confirming that no copy of a site's retired rows remains."""

import socket
from collections.abc import Collection
from pathlib import Path

from stickystats.runtime.net.rpc import RpcError
from stickystats.site.server.methods import Build, EraseRetiredStores, ListBuilds, ListRetiredCopies
from stickystats.site.server.storage.builds import UNKNOWN_BUILDS, list_local_builds
from stickystats.site.server.storage.row_copies import list_row_copies
from stickystats.steward.builds import erase_build, forget_build
from stickystats.steward.client import StewardClient

ERASE_TIMEOUT_S = 10.0


def erase_retired_rows(
    client: StewardClient, site_directory: Path, erased_machines: Collection[str] = ()
) -> dict[str, str]:
    """Return the reason for each replica, and each other machine, that may still hold such rows.

    The steward states that `erased_machines` hold no build directory.
    """
    failures, builds = {}, set(list_local_builds(site_directory))
    for name, result in client.call_replicas(EraseRetiredStores(), ERASE_TIMEOUT_S).items():
        try:
            if result is not None:
                raise result
            builds.update(client.call_replica(name, ListBuilds()))
        except RpcError as error:
            failures[name] = str(error)
    if not failures:  # Otherwise the search would repeat them.
        failures = _find_unused_copies(client, site_directory)
    local_builds = {build for build in builds if build.machine == socket.gethostname()}
    erased_names = set()
    for build in sorted(local_builds):
        try:
            if erase_build(client, build):
                erased_names.add(Path(build.path).name)
                builds.remove(build)
        except BlockingIOError:
            failures[_format_location(build)] = (
                "a `site publish` or `site validate` is still running"
            )
        except OSError as error:
            failures[_format_location(build)] = f"cannot erase it: {error}"
    for build in sorted(builds):
        if (location := _format_location(build)) in failures:
            continue
        is_erased_after_move = build in local_builds and Path(build.path).name in erased_names
        if is_erased_after_move or build.machine in erased_machines:
            forget_build(client, build)
        elif build == UNKNOWN_BUILDS:
            failures[location] = (
                "a restore lost the list of unfinished commands; run `site erasure` in each other "
                "copy of the site's directory, if there is one, and then pass "
                f"--erased-machine {build.machine}"
            )
        else:
            failures[location] = (
                f"a `site publish` or `site validate` has not finished; run `site erasure` on "
                f"{build.machine} with that copy of the site's directory, or delete the build and "
                f"pass --erased-machine {build.machine}"
            )
    return failures


def _find_unused_copies(client: StewardClient, site_directory: Path) -> dict[str, str]:
    """Each replica has erased its own directory, so only the others are reported."""
    failures, candidates = {}, []
    try:
        candidates = list_row_copies(site_directory)
    except OSError as error:
        failures[str(site_directory)] = f"cannot search it: {error}"
    used_directories, copies = set(), set()
    for name in client.replica_names:
        try:
            data_directory, reported_copies = client.call_replica(
                name, ListRetiredCopies(candidates)
            )
        except RpcError as error:
            return failures | {name: str(error)}
        used_directories.add(data_directory)
        copies.update(reported_copies)
    return failures | {
        _format_location(copy): "no replica uses this copy, and its snapshot is not live; delete it"
        for copy in sorted(copies)
        if Build(copy.machine, str(Path(copy.path).parents[1])) not in used_directories
    }


def _format_location(build: Build) -> str:
    return f"{build.machine}:{build.path}"
