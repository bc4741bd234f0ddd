"""The replicas' check of a publication's source files."""

import time
from collections.abc import Sequence

from stickystats.protocol.source_file import SourceFile, SourceState
from stickystats.protocol.source_report import SourceReport
from stickystats.runtime.net.rpc import RpcError, RpcUnavailable
from stickystats.site.commit.sources.source_holders import merge_report
from stickystats.steward.client import StewardClient

RETRY_INTERVAL_S = 0.25


class UnreadableSources(RpcError):
    """The replicas cannot read the source files, so would not notice a change."""


def check_sources(
    client: StewardClient, dataset: str, sources: Sequence[SourceFile], timeout_s: float
) -> tuple[SourceReport, ...]:
    """Return a report per host. Raise RpcError unless one holds `sources` and none has others.

    Each replica keeps the digests, so that no release waits for its first hash.
    """
    deadline_s = time.monotonic() + timeout_s
    while sources:
        results = client.check_sources(dataset, tuple(sources))
        for name, result in results.items():
            if SourceState.CHANGED in result.states:
                raise RpcError(
                    f"the source files changed after the load, or the host of {name} has other "
                    f"content at {sources[result.states.index(SourceState.CHANGED)].path}; "
                    "nothing was published"
                )
        if any(result.has_all_sources() for result in results.values()):
            _check_shared_hosts(results, sources)
            by_host = {
                it.host: it for it in sorted(results.values(), key=SourceReport.has_all_sources)
            }
            return tuple(merge_report(None, result, sources)[0] for result in by_host.values())
        is_final = len(results) == len(client.replica_names)
        if is_final or time.monotonic() >= deadline_s:
            causes = [
                f"{name}: {_describe_result(results.get(name), sources)}"
                for name in client.replica_names
            ]
            raise (UnreadableSources if is_final else RpcUnavailable)(
                f"no replica can read the source files ({'; '.join(causes)}), so the site could "
                "not detect a change to them; nothing was published. Make them readable at these "
                "paths on a replica's machine, or pass --unwatched"
            )
        time.sleep(RETRY_INTERVAL_S)
    return ()


def _check_shared_hosts(results: dict[str, SourceReport], sources: Sequence[SourceFile]) -> None:
    """A site asks one replica per host, which would take files that it lacks for deleted."""
    holders = {result.host: name for name, result in results.items() if result.has_all_sources()}
    for name, result in results.items():
        if result.host in holders and SourceState.ABSENT in result.states:
            raise UnreadableSources(
                f"{holders[result.host]} and {name} share the host {result.host}, but only the "
                f"first can read the source files ({name}: {_describe_result(result, sources)}); "
                "nothing was published. Mount the files for both, or give each its own address"
            )


def _describe_result(result: SourceReport | None, sources: Sequence[SourceFile]) -> str:
    if result is None:
        return "no answer"
    return result.error or f"{sources[result.states.index(SourceState.ABSENT)].path} does not exist"
