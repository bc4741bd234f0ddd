"""Repairs a coordinator that was restored from a backup, and requests its lost releases again.

    python -m tests.faults.lost_releases DIR RECORD

Back up the coordinator during `tests.faults.run --cluster DIR`, once the two sites have joined.
After the run, start those two again, restore the backup, and run this. Restore it with `--config`.
The exit status is 1 if a promise is violated.
"""

import argparse
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path

from benchmarks.traffic import DATASET
from stickystats.client.client import Client
from stickystats.client.errors import ApiError, NotFound, Refused
from tests.faults.history import History, Release
from tests.faults.processes import MAX_AUDIT_PROCESS_COUNT, create_audit_pool
from tests.faults.record import Token, get_digest, read_record
from tests.faults.stewards import audit_site
from tests.support.network import Network, run_command

REQUEST_CONCURRENCY = 32
MAX_PRINTED_VIOLATIONS = 10


def is_lost(client: Client, history: History, release: Release) -> bool:
    """The backup lacks the release, or holds a refusal that preceded its publication."""
    try:
        client.get_release(release.id)
    except NotFound:
        return True
    except Refused:
        # One POST was refused, so it got no document, and only another can publish the release.
        posts = history.posts[release.statistic_ids]
        if len(posts) < 2 or all(call.status == 200 for call in posts):
            raise
        return True
    return False


def request_again(client: Client, history: History, release: Release) -> str | None:
    """Return a violation, unless the pinned request returns the recorded document."""
    statistics = [history.statistics[item] for item in release.statistic_ids]
    try:
        output = "pooled" if "masked" in release.document else "sites"
        snapshot = release.document["snapshot"]
        result = client.release(DATASET, statistics, snapshot=snapshot, output=output)
    except ApiError as error:
        return f"release {release.id}: {error!r}"
    digests = {call.document_digest for call in history.calls_by_release[release.id]}
    return None if get_digest(result.document) in digests else f"release {release.id} changed"


def check_budgets(network: Network, history: History, stage: str) -> Iterator[str]:
    coordinator_budgets = network.get_coordinator_budgets(node=next(iter(network.urls)))
    with ThreadPoolExecutor(REQUEST_CONCURRENCY) as executor:
        site_budgets = list(executor.map(network.get_budget, history.site_samples))
    for (site, samples), budget in zip(history.site_samples.items(), site_budgets, strict=True):
        budgets = [budget, coordinator_budgets[site]]
        if budgets != [samples[-1].budget] * 2:
            yield f"{stage}, {site} and the coordinator have {budgets}, not {samples[-1].budget}"


def check_tokens(network: Network, history: History) -> Iterator[str]:
    """No replica accepts an analyst's token until it is confirmed, and then only that one."""
    tokens = history.record.select_events(Token)
    for confirmed in (None, tokens[0]):
        if confirmed:
            path = f"/v1/analysts/{confirmed.analyst}/token/confirm"
            network.call_api("POST", path, node=next(iter(network.urls)))
        for token, node in product(tokens, network.urls):
            status = network.call_api("GET", "/v1/me", token=token.token, node=node).status
            if status != (expected := 200 if token is confirmed else 401):
                yield f"a token of {token.analyst} got {status} from {node}; expected {expected}"


def check_recovery(network: Network, history: History) -> Iterator[str]:
    releases, directories = (
        history.releases.values(),
        [network.directory / x for x in network.sites],
    )
    with network.create_client() as client, ThreadPoolExecutor(REQUEST_CONCURRENCY) as executor:
        lost_count = sum(executor.map(partial(is_lost, client, history), releases))
        print(f"the restore lost {lost_count} of {len(releases)} releases", flush=True)
        if not lost_count:
            yield "no release was lost, so the coordinator was not restored"
        yield from check_tokens(network, history)
        start_s = time.monotonic()
        with ThreadPoolExecutor(MAX_AUDIT_PROCESS_COUNT) as repair_executor:
            repair = partial(run_command, "cluster", "reconcile", "--repair")
            results = list(repair_executor.map(partial(repair, check=False), directories))
        print(f"repaired after {time.monotonic() - start_s:.0f} s", flush=True)
        yield from check_budgets(network, history, "after the repair")
        if lost_count := sum(executor.map(partial(is_lost, client, history), releases)):
            yield f"{lost_count} releases do not read back by their id after the repair"
        for directory, result in zip(directories, results, strict=True):
            if "repair again" in result.stdout:  # It can depend on another site's repair.
                repair(directory)
            elif result.returncode:
                yield f"the repair of {directory} failed: {result.stdout}{result.stderr}"
        yield from filter(None, executor.map(partial(request_again, client, history), releases))
        print(f"requested every release after {time.monotonic() - start_s:.0f} s", flush=True)
    yield from check_budgets(network, history, "after the requests")
    with create_audit_pool(len(directories)) as process_pool:
        for errors in process_pool.map(audit_site, directories):
            yield from errors


def main() -> bool:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cluster_directory", type=Path, metavar="DIR")
    parser.add_argument("record_directory", type=Path, metavar="RECORD")
    arguments = parser.parse_args()
    history = History(read_record(arguments.record_directory))
    network = Network(arguments.cluster_directory, len(history.site_samples), DATASET)
    violations = list(check_recovery(network, history))
    summary = f"{len(violations)} violations" if violations else "every promise held"
    print(*violations[:MAX_PRINTED_VIOLATIONS], summary, sep="\n")
    return not violations


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
