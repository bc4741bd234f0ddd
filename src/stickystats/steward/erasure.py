"""Confirming that no copy of a site's retired rows remains."""

import os
import socket
from collections.abc import Collection
from pathlib import Path

from stickystats.runtime.net.rpc import RpcError
from stickystats.site.server.builds import list_local_builds
from stickystats.site.server.methods import Build, EraseRetiredStores, ListBuilds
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
    local_names = {Path(build.path).name for build in builds}
    for name, result in client.call_replicas(EraseRetiredStores(), ERASE_TIMEOUT_S).items():
        try:
            if result is not None:
                raise result
            builds.update(client.call_replica(name, ListBuilds()))
        except RpcError as error:
            failures[name] = str(error)
    for build in sorted(builds):
        path, location = Path(build.path), f"{build.machine}:{build.path}"
        # Without its parent directory, a build may have been moved or unmounted.
        if build.machine == socket.gethostname() and os.path.isdir(path.parent):
            if reason := _erase_local_build(client, build):
                failures[location] = reason
        elif build.machine in erased_machines or (
            build.machine == socket.gethostname() and path.name in local_names
        ):
            forget_build(client, build)
        else:
            failures[location] = (
                f"a `site publish` or `site validate` has not finished; run `site erasure` on "
                f"{build.machine} with that copy of the site's directory, or delete the build and "
                f"pass --erased-machine {build.machine}"
            )
    return failures


def _erase_local_build(client: StewardClient, build: Build) -> str | None:
    """Return why `build` may remain, or None once it is erased."""
    try:
        erase_build(client, build)
    except BlockingIOError:
        return "a `site publish` or `site validate` is still running"
    except OSError as error:
        return f"cannot erase it: {error}"
    return None
