"""Confirming that no copy of a site's retired rows remains."""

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
    for name, result in client.call_replicas(EraseRetiredStores(), ERASE_TIMEOUT_S).items():
        try:
            if result is not None:
                raise result
            builds.update(client.call_replica(name, ListBuilds()))
        except RpcError as error:
            failures[name] = str(error)
    for build in sorted(builds):
        if build.machine in erased_machines and build.machine != socket.gethostname():
            forget_build(client, build)
        elif reason := _erase_local_build(client, build):
            failures[f"{build.machine}:{build.path}"] = reason
    return failures


def _erase_local_build(client: StewardClient, build: Build) -> str | None:
    """Return why `build` may remain, or None once it is erased."""
    if build.machine != socket.gethostname():
        return (
            f"a `site publish` or `site validate` has not finished; run `site erasure` on "
            f"{build.machine}, or delete that directory and pass --erased-machine {build.machine}"
        )
    try:
        erase_build(client, build)
    except BlockingIOError:
        return "a `site publish` or `site validate` is still running"
    except OSError as error:
        return f"cannot erase it: {error}"
    return None
