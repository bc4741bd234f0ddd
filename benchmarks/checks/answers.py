"""Checks every document's structure, its sites' values, and its bytes on a second read."""

import hashlib
import random
import shutil
import tempfile
from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass
from decimal import Decimal
from functools import cache
from itertools import repeat
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.checks.documents import check_structure
from benchmarks.checks.values import ValueCheck, check_values, write_values
from benchmarks.driver import Call
from benchmarks.native_site import evaluate_release, open_site
from benchmarks.report import log
from benchmarks.session import Release, Session
from benchmarks.sources import Source, select_sample_sources
from benchmarks.workers import create_pool

# Rows times releases that one worker checks by default. It takes 1 to 1.6 ns for each.
_ROWS_PER_WORKER = 160 * 10**9
_RELEASE_OVERHEAD_ROWS = 300_000


@dataclass
class DocumentFacts:
    """What the other checks need from a document that passed the structure check."""

    release_id: str
    sources: dict[str, Source]
    costs: dict[bytes, Decimal]  # In rho, by the digest of the statistic's definition.
    values: dict[str, np.ndarray]  # Of all statistics, for the sites whose values are checked.


@cache
def _parse_sources(snapshots: tuple[tuple[str, str], ...]) -> dict[str, Source]:
    """Documents share the result, which has 1,000 entries in the largest network."""
    return {name: Source.parse_snapshot(snapshot) for name, snapshot in snapshots}


def inspect_release(
    release: Release, site_names: list[str], checked_indexes: Collection[int] = ()
) -> DocumentFacts | str:
    """Return the document's facts, or the failure of its structure check.

    `checked_indexes` select the sites whose values are returned, modulo the site count.
    """
    request = msgspec.json.decode(release.request.body)
    try:
        document = msgspec.json.decode(release.document)
        values = check_structure(request, document, site_names)
    except (AssertionError, LookupError, TypeError, ValueError) as error:
        return f"{error!r} for request {release.request.body[:300]!r}"
    costs = {}
    for statistic, result in zip(request["statistics"], document["statistics"], strict=True):
        digest = hashlib.sha256(msgspec.json.encode(result["definition"])).digest()
        epsilon = statistic.get("epsilon")
        costs[digest] = Decimal(epsilon) ** 2 / 2 if epsilon else Decimal(statistic["rho"])
    sources = _parse_sources(tuple((site["name"], site["snapshot"]) for site in document["sites"]))
    if np.abs(values).max() < 2**31:
        values = values.astype(np.int32)
    indexes = (index % len(site_names) for index in checked_indexes)
    site_values = {site_names[index]: values[index] for index in indexes}
    return DocumentFacts(document["id"], sources, costs, site_values)


def check_with_duckdb(body: bytes, values: np.ndarray, path: Path, label: str) -> ValueCheck:
    request, check = msgspec.json.decode(body), ValueCheck()
    true_values = np.concatenate(evaluate_release(open_site(path), request), axis=None)
    try:
        check.add_release(request, values, true_values)
    except AssertionError as error:
        check.failures.append(f"{label}, by DuckDB, {error}; request {body[:300]!r}")
    return check


def check_answers(session: Session) -> list[DocumentFacts]:
    """Append failures to the session, and return the facts of the well-formed documents."""
    sources, releases = session.deployment.get_sources(), session.releases
    site_names, site_count = list(sources), _count_checked_sites(session, sources.values())
    index_ranges = [range(i * site_count, (i + 1) * site_count) for i in range(len(releases))]
    log(f"checking {len(releases)} documents")
    with create_pool(session.options.workers) as pool:
        results = pool.map(
            inspect_release, releases, repeat(site_names), index_ranges, chunksize=32
        )
        inspected = list(zip(releases, results, strict=True))
    session.failures += [result for _, result in inspected if isinstance(result, str)]
    valid = [(release, facts) for release, facts in inspected if not isinstance(facts, str)]
    session.report.add_line("check.structure", releases=len(releases), sites_each=len(site_names))
    if valid:
        _check_rereads(session, valid)
        _check_every_release(session, valid, site_count)
        _check_sample(session, valid, site_names)
    return [facts for _, facts in valid]


def _check_rereads(session: Session, valid: list[tuple[Release, DocumentFacts]]) -> None:
    """Read each release by id from another coordinator than the one that first returned it."""
    calls = [Call(0, release.url_index + 1, "", None, facts.release_id) for release, facts in valid]
    outcomes = session.run_untimed_calls(calls, keep_documents=False)
    session.failures += [
        f"release {facts.release_id} read back differently: {outcome.status} {outcome.detail}"
        for (release, facts), outcome in zip(valid, outcomes, strict=True)
        if outcome.digest != release.digest
    ]
    session.report.add_line("check.same_bytes", releases=len(calls))


def _count_checked_sites(session: Session, sources: Collection[Source]) -> int:
    """Return the number of sites, taken in rotation, at which each release is checked."""
    options, release_count = session.options, max(len(session.releases), 1)
    mean_row_count = _RELEASE_OVERHEAD_ROWS + np.mean([source.row_count for source in sources])
    affordable_count = int(_ROWS_PER_WORKER * options.workers / mean_row_count / release_count)
    site_count = options.check_sites or (
        len(sources) if options.export_values else affordable_count
    )
    return min(max(site_count, 1), len(sources))


def _check_every_release(
    session: Session, valid: list[tuple[Release, DocumentFacts]], site_count: int
) -> None:
    options = session.options
    values: dict[tuple[str, Source], dict[int, np.ndarray]] = defaultdict(dict)
    for index, (_, facts) in enumerate(valid):
        for name, site_values in facts.values.items():
            values[name, facts.sources[name]][index] = site_values
    requests = [(facts.release_id, release.request.body) for release, facts in valid]
    if options.export_values:
        options.export_values.mkdir()
        write_values(options.export_values, requests, values)
        session.report.add_line("exported_values", releases=len(valid), sites_each=site_count)
        return
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        write_values(Path(directory), requests, values)
        session.failures += check_values(Path(directory), options.workers, session.report)
    session.report.lines["check.values"]["sites_each"] = site_count


def _check_sample(
    session: Session, valid: list[tuple[Release, DocumentFacts]], site_names: list[str]
) -> None:
    """Check one release of each shape, then random ones, with DuckDB on the source Parquet."""
    options = session.options
    shuffled = random.Random(options.seed).sample(valid, len(valid))
    last_indexes = {release.request.shape: index for index, (release, _) in enumerate(shuffled)}
    indexes = list(dict.fromkeys([*last_indexes.values(), *range(len(shuffled))]))
    tasks = []
    for release, _ in (shuffled[index] for index in indexes[: options.sample_releases]):
        facts = inspect_release(release, site_names, range(len(site_names)))
        sources = list(facts.sources.values())
        if not options.sample_all_sites:
            sources = select_sample_sources(sources)
        tasks += [
            (
                release.request.body,
                facts.values[name],
                source,
                f"release {facts.release_id} at {name}",
            )
            for name, source in facts.sources.items()
            if source in sources
        ]
    kept_directory = options.directory / "sources"
    temporary_directory = options.directory / "regenerated"
    sources = sorted({source for _, _, source, _ in tasks}, reverse=True)
    directories = [
        kept_directory if source.get_path(kept_directory).exists() else temporary_directory
        for source in sources
    ]
    try:
        with create_pool(options.workers) as pool:
            paths = dict(
                zip(sources, pool.map(Source.ensure_file, sources, directories), strict=True)
            )
            futures = [
                pool.submit(check_with_duckdb, body, values, paths[source], label)
                for body, values, source, label in tasks
            ]
            checks = [future.result() for future in futures]
    finally:
        shutil.rmtree(temporary_directory, ignore_errors=True)
    session.failures += [failure for check in checks for failure in check.failures]
    session.report.add_line(
        "check.duckdb_sample",
        releases=len({body for body, *_ in tasks}),
        distinct_sites=len(sources),
        release_site_pairs=len(tasks),
        values=sum(check.value_count for check in checks),
    )
