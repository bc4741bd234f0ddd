"""Checks every document's structure, its values against DuckDB, and its bytes on a second read."""

import hashlib
import math
import random
import shutil
from collections import defaultdict
from dataclasses import dataclass, field
from decimal import Decimal
from pathlib import Path

import msgspec
import numpy as np

from benchmarks import sources as selection
from benchmarks.checks.documents import check_structure
from benchmarks.driver import Call
from benchmarks.native_site import COLUMNS, ensure_database, evaluate_release, open_site
from benchmarks.report import log
from benchmarks.session import Release, Session
from benchmarks.sources import Source
from benchmarks.workers import create_pool
from tests.support import oracle

# A cap per statistic keeps large histograms from dominating the estimate of the noise variance.
_MAX_NOISE_SAMPLE_COUNT = 100
# Upper bound on the variance of noise**2 / variance, for the mechanisms and scales in use.
_SQUARED_NOISE_VARIANCE = 6
_NOISE_TOLERANCE_SIGMAS = 7


@dataclass
class DocumentFacts:
    """What the other checks need from a document that passed the structure check."""

    release_id: str
    sources: dict[str, Source]
    costs: dict[bytes, Decimal]  # In rho, by the digest of the statistic's definition.


@dataclass
class ValueCheck:
    failure: str = ""
    value_count: int = 0
    # Noise in units of its expected standard deviation, by mechanism and kind.
    standardized_noise: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))


def inspect_release(release: Release, site_names: list[str]) -> DocumentFacts | str:
    """Return the document's facts, or the failure of its structure check."""
    request = msgspec.json.decode(release.request.body)
    try:
        document = msgspec.json.decode(release.document)
        check_structure(request, document, site_names)
    except (AssertionError, LookupError, TypeError, ValueError) as error:
        return f"{error!r} for request {release.request.body[:300]!r}"
    costs = {}
    for statistic, result in zip(request["statistics"], document["statistics"], strict=True):
        digest = hashlib.sha256(msgspec.json.encode(result["definition"])).digest()
        epsilon = statistic.get("epsilon")
        costs[digest] = Decimal(epsilon) ** 2 / 2 if epsilon else Decimal(statistic["rho"])
    sources = {site["name"]: Source.parse_snapshot(site["snapshot"]) for site in document["sites"]}
    return DocumentFacts(document["id"], sources, costs)


def check_release_values(release: Release, site_name: str, path: Path) -> ValueCheck:
    request = msgspec.json.decode(release.request.body)
    document = msgspec.json.decode(release.document)
    check = ValueCheck()
    true_values = evaluate_release(open_site(path), request)
    for index, statistic in enumerate(request["statistics"]):
        values = oracle.get_site_values(document["statistics"][index], site_name)
        label = f"release {document['id']}, statistic {index} at {site_name}"
        try:
            noise = oracle.check_values(COLUMNS, statistic, values, true_values[index], label)
        except AssertionError as error:
            return ValueCheck(f"{error}; statistic {str(statistic)[:300]}")
        check.value_count += noise.size
        mechanism = "laplace" if "epsilon" in statistic else "gaussian"
        group = f"{mechanism}_{'sum' if 'column' in statistic else 'count'}"
        sigma = math.sqrt(oracle.get_noise_variance(COLUMNS, statistic))
        check.standardized_noise[group] += (noise.flat[:_MAX_NOISE_SAMPLE_COUNT] / sigma).tolist()
    return check


def check_answers(session: Session) -> list[DocumentFacts]:
    """Append failures to the session, and return the facts of the well-formed documents."""
    site_names = list(session.deployment.get_sites())
    releases = session.releases
    log(f"checking {len(releases)} documents")
    with create_pool(session.options.workers) as pool:
        results = pool.map(inspect_release, releases, [site_names] * len(releases), chunksize=8)
        inspected = list(zip(releases, results, strict=True))
    session.failures += [result for _, result in inspected if isinstance(result, str)]
    valid = [(release, facts) for release, facts in inspected if not isinstance(facts, str)]
    session.report.add_line("check.structure", releases=len(releases), sites_each=len(site_names))
    if valid:
        _check_rereads(session, valid)
        _check_noise_scale(session, _check_every_release(session, valid))
        _check_sample(session, valid)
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


def _check_every_release(
    session: Session, valid: list[tuple[Release, DocumentFacts]]
) -> list[ValueCheck]:
    tasks = []
    for index, (release, facts) in enumerate(valid):
        smallest = selection.select_smallest_sources(list(facts.sources.values()))
        tasks += _create_tasks(release, facts, [smallest[index % len(smallest)]])
    sources = list({source for _, _, source in tasks})
    directory = session.options.directory / "sources"
    thread_count = max(session.options.workers // len(sources), 1)
    with create_pool(min(len(sources), session.options.workers)) as pool:
        futures = [
            pool.submit(ensure_database, entry, directory, thread_count) for entry in sources
        ]
        paths = {source: future.result() for source, future in zip(sources, futures, strict=True)}
    return _run_value_checks(session, "check.oracle_every_release", tasks, paths)


def _check_sample(session: Session, valid: list[tuple[Release, DocumentFacts]]) -> None:
    """Check one release of each shape, then random ones, on more sites, directly from Parquet."""
    options = session.options
    shuffled = random.Random(options.seed).sample(valid, len(valid))
    last_indexes = {release.request.shape: index for index, (release, _) in enumerate(shuffled)}
    indexes = list(dict.fromkeys([*last_indexes.values(), *range(len(shuffled))]))
    tasks = []
    for release, facts in (shuffled[index] for index in indexes[: options.sample_releases]):
        sources = list(facts.sources.values())
        if not options.sample_all_sites:
            sources = selection.select_sample_sources(sources)
        tasks += _create_tasks(release, facts, sources)
    kept_directory = options.directory / "sources"
    temporary_directory = options.directory / "regenerated"
    sources = sorted({source for _, _, source in tasks}, reverse=True)
    directories = [
        kept_directory if source.get_path(kept_directory).exists() else temporary_directory
        for source in sources
    ]
    try:
        with create_pool(options.workers) as pool:
            paths = dict(
                zip(sources, pool.map(Source.ensure_file, sources, directories), strict=True)
            )
        _run_value_checks(session, "check.oracle_sample", tasks, paths)
    finally:
        shutil.rmtree(temporary_directory, ignore_errors=True)


def _create_tasks(
    release: Release, facts: DocumentFacts, sources: list[Source]
) -> list[tuple[Release, str, Source]]:
    return [(release, name, source) for name, source in facts.sources.items() if source in sources]


def _run_value_checks(
    session: Session, name: str, tasks: list[tuple[Release, str, Source]], paths: dict[Source, Path]
) -> list[ValueCheck]:
    with create_pool(session.options.workers) as pool:
        futures = [
            pool.submit(check_release_values, release, site_name, paths[source])
            for release, site_name, source in tasks
        ]
        checks = [future.result() for future in futures]
    session.failures += [check.failure for check in checks if check.failure]
    session.report.add_line(
        name,
        releases=len({release.digest for release, _, _ in tasks}),
        distinct_sites=len({site_name for _, site_name, _ in tasks}),
        release_site_pairs=len(tasks),
        values=sum(check.value_count for check in checks),
    )
    return checks


def _check_noise_scale(session: Session, checks: list[ValueCheck]) -> None:
    """Compare the observed noise variance with the expected one, which detects missing noise."""
    noise_by_group = defaultdict(list)
    for check in checks:
        for group, noise in check.standardized_noise.items():
            noise_by_group[group] += noise
    ratios = {}
    for group, noise in sorted(noise_by_group.items()):
        ratio = ratios[group] = float(np.mean(np.square(noise)))
        tolerance = _NOISE_TOLERANCE_SIGMAS * math.sqrt(_SQUARED_NOISE_VARIANCE / len(noise))
        if abs(ratio - 1) > tolerance:
            session.failures.append(
                f"{group} noise has {ratio:.3f} times the expected variance in {len(noise)} values"
            )
    sample_count = sum(map(len, noise_by_group.values()))
    session.report.add_line("check.noise_variance_ratio", values=sample_count, **ratios)
