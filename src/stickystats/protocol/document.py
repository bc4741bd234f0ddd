"""The release document: assembly from sealed replies, and the stored form.

A document is a pure function of the roster, the definitions and the sites' signed values. Format 1
shows each site's values. Format 2, for pooled output, shows their totals, and holds the masked
values that the sites signed.
"""

from base64 import b64encode
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import lru_cache, partial
from itertools import chain
from typing import NamedTuple

import msgspec
import zstandard

from stickystats.protocol.compression import compress_fragments
from stickystats.protocol.masks import sum_masked_values
from stickystats.protocol.parallel import (
    MAX_SITE_THREAD_COUNT,
    map_in_threads,
    split_sites,
    start_task,
)
from stickystats.protocol.results import (
    IntArray,
    ResultPlan,
    get_value_limit,
    plan_result,
    render_pooled_result,
    render_result,
    render_small_results,
)
from stickystats.protocol.roster import Roster, get_roster_id
from stickystats.protocol.signature_tables import verify_with_tables
from stickystats.protocol.signatures import SignedMessage, verify_signatures
from stickystats.protocol.signed_values import InvalidReply, get_signed_message, split_signed_values
from stickystats.query.identity import get_network_snapshot_id, get_release_id, get_statistic_id
from stickystats.query.statistics.codec import decode_without_filter
from stickystats.query.statistics.model import Statistic

DOCUMENT_FORMAT = 1
POOLED_DOCUMENT_FORMAT = 2
_MIN_STREAMED_VALUES = 200_000  # Of all sites. Their text fills one compression job.
_MIN_THREADED_VALUES = 4096  # Per site.


class InvalidDocument(ValueError):
    """A document that is malformed, was altered, or does not belong to the given roster."""


class AssemblyJob(msgspec.Struct, frozen=True):
    """`snapshots` and `as_of` are in roster order, `definitions` in request order."""

    release_id: bytes
    roster: Roster
    network_snapshot_id: bytes
    snapshots: list[str]
    as_of: list[str | None]
    definitions: list[bytes]
    signed_values: bytes = b""  # Of every site, from `open_batch`.


class _Site(msgspec.Struct, gc=False):
    name: str
    snapshot: str
    as_of: str | None
    signature: str


class Header(msgspec.Struct):
    format: int
    id: str
    dataset: str
    snapshot: str
    roster: str
    sites: list[_Site]


class Release(NamedTuple):
    """All of a document but the sites' signatures and values."""

    roster: Roster
    snapshots: Sequence[str]
    as_of: Sequence[str | None]
    definitions: Sequence[bytes]
    roster_id: bytes
    network_snapshot_id: bytes
    release_id: bytes


def plan_definition(definition: bytes, site_count: int) -> ResultPlan:
    """`definition` must be valid. The document only copies its filter, so that is not decoded."""
    return plan_result(definition, decode_without_filter(definition), site_count)


def assemble_document(job: AssemblyJob, thread_count: int = 1) -> bytes:
    """Verify the signed values, and return the document in its stored (compressed) form.

    Raises InvalidReply, which names the sites to ask again.
    """
    release = identify_release(job.roster, job.snapshots, job.as_of, job.definitions)
    if (release.network_snapshot_id, release.release_id) != (
        job.network_snapshot_id,
        job.release_id,
    ):
        raise ValueError(
            f"release_id {job.release_id.hex()} or network_snapshot_id does not follow from the "
            "job's roster, snapshots and definitions"
        )
    plans = [plan_definition(item, len(job.snapshots)) for item in job.definitions]
    value_count = sum(plan.statistic.word_count for plan in plans)
    opened = split_signed_values(job.roster, job.signed_values, value_count, thread_count)
    with render_signed_document(
        release, plans, *opened, thread_count, verify_with_tables
    ) as fragments:
        is_large = value_count * len(job.snapshots) >= _MIN_STREAMED_VALUES
        stored = compress_fragments(fragments, thread_count if is_large else 1)
    return stored


def expand_document(stored: bytes) -> bytes:
    """Return the JSON of a stored document. Only these bytes are frozen, not the compression."""
    try:
        return zstandard.ZstdDecompressor().decompress(stored)
    except zstandard.ZstdError as error:
        raise InvalidDocument(f"the stored document is damaged: {error}") from None


@lru_cache(maxsize=8)
def _identify_network(roster: Roster, snapshots: tuple[str, ...]) -> tuple[bytes, bytes]:
    roster_id = get_roster_id(roster)
    return roster_id, get_network_snapshot_id(roster_id, roster.lineage, snapshots)


def identify_release(
    roster: Roster,
    snapshots: Sequence[str],
    as_of: Sequence[str | None],
    definitions: Sequence[bytes],
) -> Release:
    roster_id, network_id = _identify_network(roster, tuple(snapshots))
    release_id = get_release_id(network_id, list(map(get_statistic_id, definitions)))
    return Release(roster, snapshots, as_of, definitions, roster_id, network_id, release_id)


def _get_site_thread_count(value_count: int, thread_count: int) -> int:
    return min(thread_count, MAX_SITE_THREAD_COUNT) if value_count >= _MIN_THREADED_VALUES else 1


@contextmanager
def render_signed_document(
    release: Release,
    plans: Sequence[ResultPlan],
    signatures: Sequence[bytes],
    matrix: IntArray,
    thread_count: int = 1,
    verify: Callable[[Sequence[SignedMessage]], list[bool]] = verify_signatures,
) -> Iterator[Iterator[bytes]]:
    """Yield the JSON in fragments, and verify the signatures of `matrix`'s rows.

    Entry or exit raises InvalidReply, so nothing made from the JSON may be used before the exit.
    """
    site_thread_count = _get_site_thread_count(matrix.shape[1], thread_count)

    def verify_sites() -> list[bool]:
        get_messages = partial(_get_signed_messages, release, matrix)
        groups = map_in_threads(get_messages, split_sites(*matrix.shape), site_thread_count)
        keys = [member.signing_key for member in release.roster.members]
        items = zip(signatures, chain.from_iterable(groups), keys, strict=True)
        return verify(list(items))

    get_results = start_task(verify_sites, is_background=site_thread_count > 1)
    statistics = [plan.statistic for plan in plans]
    if statistics[0].pooled:
        totals = _unmask_totals(release.roster, statistics, matrix)
        yield _render_pooled_document(release, signatures, plans, totals, matrix)
    else:
        tables = _split_values(release.roster, statistics, matrix)
        yield _render_document(release, signatures, plans, tables, thread_count)
    _reject_sites(
        release.roster,
        [not is_valid for is_valid in get_results()],
        "the signature does not match the snapshot, as_of and values",
    )


def _get_signed_messages(release: Release, matrix: IntArray, sites: slice) -> list[bytes]:
    names, snapshots, as_of = release.roster.site_names, release.snapshots, release.as_of
    get_message, rows = partial(get_signed_message, release.release_id), matrix[sites]
    return list(map(get_message, names[sites], snapshots[sites], as_of[sites], rows))


def _split_values(
    roster: Roster, statistics: Sequence[Statistic], matrix: IntArray
) -> list[IntArray]:
    """Return one array of shape (sites, value_count) per statistic."""
    max_magnitude = max(-int(matrix.min()), int(matrix.max()))
    tables, start = [], 0
    for statistic in statistics:
        table = matrix[:, start : start + statistic.value_count]
        limit = get_value_limit(statistic, len(table))
        if max_magnitude > limit:
            is_invalid = ((table.min(axis=1) < -limit) | (table.max(axis=1) > limit)).tolist()
            _reject_sites(roster, is_invalid, f"a value's magnitude exceeds {limit}")
        tables.append(table)
        start += table.shape[1]
    return tables


def _unmask_totals(
    roster: Roster, statistics: Sequence[Statistic], words: IntArray
) -> list[list[int]]:
    """Return each pooled statistic's totals. A wrong one cannot be attributed to a site."""
    results, start = [], 0
    for statistic in statistics:
        table = words[:, start : start + statistic.word_count]
        totals = sum_masked_values(table, statistic.words_per_value)
        # A site's rows and noise stay below 2**31 sensitivities; see `value_width`.
        limit = len(words) * 2**31 * statistic.sensitivity
        if max(max(totals), -min(totals)) > limit:
            raise InvalidReply(
                f"the masks do not cancel: a total's magnitude exceeds {limit}", roster.site_names
            )
        results.append(totals)
        start += statistic.word_count
    return results


def _render_header(document_format: int, release: Release, signatures: Sequence[bytes]) -> bytes:
    site_names = release.roster.site_names
    header = Header(
        document_format,
        release.release_id.hex(),
        release.roster.dataset,
        release.network_snapshot_id.hex(),
        release.roster_id.hex(),
        list(map(_Site, site_names, release.snapshots, release.as_of, map(bytes.hex, signatures))),
    )
    return msgspec.json.encode(header).removesuffix(b"}")


def _render_pooled_document(
    release: Release,
    signatures: Sequence[bytes],
    plans: Sequence[ResultPlan],
    totals: Sequence[list[int]],
    words: IntArray,
) -> Iterator[bytes]:
    yield _render_header(POOLED_DOCUMENT_FORMAT, release, signatures)
    results = map(partial(render_pooled_result, site_count=len(words)), plans, totals)
    yield b',"statistics":[%b],"masked":{' % b",".join(results)
    for index, (name, row) in enumerate(zip(release.roster.site_names, words, strict=True)):
        yield b'%b%b:"%b"' % (b"," if index else b"", msgspec.json.encode(name), b64encode(row))
    yield b"}}"


def _render_document(
    release: Release,
    signatures: Sequence[bytes],
    plans: Sequence[ResultPlan],
    tables: Sequence[IntArray],
    thread_count: int,
) -> Iterator[bytes]:
    site_keys = tuple(map(msgspec.json.encode, release.roster.site_names))
    yield _render_header(DOCUMENT_FORMAT, release, signatures)
    if len(plans) > 1 and sum([table.size for table in tables]) < _MIN_STREAMED_VALUES:
        yield b',"statistics":['
        yield b",".join(render_small_results(plans, site_keys, tables))
    else:
        for index, (plan, table) in enumerate(zip(plans, tables, strict=True)):
            yield b"," if index else b',"statistics":['
            yield from render_result(plan, site_keys, table, thread_count)
    yield b"]}"


def _reject_sites(roster: Roster, is_invalid: Sequence[bool], reason: str) -> None:
    if any(is_invalid):
        names = [name for name, flag in zip(roster.site_names, is_invalid, strict=True) if flag]
        raise InvalidReply(f"{', '.join(names)}: {reason}", names)
