"""The release document: assembly from sealed replies, the stored form, and offline verification.

A document is a pure function of the roster, the definitions and the sites' signed values.
Verification checks the signatures, renders the document again and compares the bytes, so no field
escapes it.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from itertools import accumulate, pairwise
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from stickystats.protocol.parallel import map_in_threads, start_task
from stickystats.protocol.results import IntArray, decode_integers, get_value_limit, render_result
from stickystats.protocol.roster import Roster, get_roster_id
from stickystats.protocol.seal import InvalidReply, Opener, get_signed_message
from stickystats.protocol.signatures import SignatureBatch
from stickystats.query.errors import InvalidRequest
from stickystats.query.identity import get_network_snapshot_id, get_release_id, get_statistic_id
from stickystats.query.statistic import Statistic, decode_statistic

DOCUMENT_FORMAT = 1
# Noisy digits have few useful matches: a small hash table halves the time for 3% more bytes.
_COMPRESSION_LEVEL = 1
_COMPRESSION_HASH_LOG = 10
_COMPRESSION_JOB_BYTES = 512 * 2**10
# With fewer values per site, only the signature checks gain from threads.
_MIN_THREADED_VALUES = 4096
# Decryption and hashing take the GIL once per site, and more threads would queue for it.
_MAX_SITE_THREAD_COUNT = 3
_VALUE_TYPE = np.dtype("<i8")


class InvalidDocument(ValueError):
    """A document that is malformed, was altered, or does not belong to the given roster."""


class AssemblyJob(msgspec.Struct, frozen=True):
    """`snapshots`, `as_of` and `replies` are in roster order, `definitions` in request order."""

    release_id: bytes
    roster: Roster
    network_snapshot_id: bytes
    snapshots: list[str]
    as_of: list[str | None]
    definitions: list[bytes]
    replies: list[bytes]
    assembler: str = ""  # The replica that has the replies which are empty here.


class _Site(msgspec.Struct, gc=False):
    name: str
    snapshot: str
    as_of: str | None
    signature: str


class _Header(msgspec.Struct):
    format: int
    id: str
    dataset: str
    snapshot: str
    roster: str
    sites: list[_Site]


class _SiteValues(msgspec.Struct):
    values: msgspec.Raw
    sums: msgspec.Raw = msgspec.Raw(b"[]")


class _Result(msgspec.Struct):
    definition: msgspec.Raw
    sites: dict[str, _SiteValues]


class _Document(_Header):
    statistics: list[_Result]


class _FormatField(msgspec.Struct):
    format: int


class _Release(NamedTuple):
    """All of a document but the sites' signatures and values."""

    roster: Roster
    snapshots: Sequence[str]
    as_of: Sequence[str | None]
    definitions: Sequence[bytes]
    roster_id: bytes
    network_snapshot_id: bytes
    release_id: bytes


# Returns the signature and the values of the site at a roster index.
_SiteReader = Callable[[int], tuple[bytes, NDArray[np.integer]]]


def assemble_document(job: AssemblyJob, thread_count: int = 1) -> bytes:
    """Open and verify the replies, and return the document in its stored (compressed) form.

    Raises InvalidReply, which names the sites to ask again.
    """
    release = _identify_release(job.roster, job.snapshots, job.as_of, job.definitions)
    if (release.network_snapshot_id, release.release_id) != (
        job.network_snapshot_id,
        job.release_id,
    ):
        raise ValueError(
            f"release_id {job.release_id.hex()} or network_snapshot_id does not follow from the "
            "job's roster, snapshots and definitions"
        )
    statistics = list(map(decode_statistic, job.definitions))
    read_site = Opener(job.roster, job.release_id, job.replies).open_reply
    with _render_signed_document(release, statistics, read_site, thread_count) as document:
        stored = _compress_document(document, thread_count)
    return stored


def expand_document(stored: bytes) -> bytes:
    """Return the JSON of a stored document. Only these bytes are frozen, not the compression."""
    try:
        return zstandard.ZstdDecompressor().decompress(stored)
    except zstandard.ZstdError as error:
        raise InvalidDocument(f"the stored document is damaged: {error}") from None


def verify_document(document: bytes, roster: Roster) -> None:
    """Raise InvalidDocument unless `document` is, byte for byte, a release by `roster`'s sites."""
    try:
        fields = _decode_document(document)
        release = _check_header(fields, roster)
        statistics = list(map(decode_statistic, release.definitions))
        sites = [
            (
                bytes.fromhex(site.signature),
                _extract_values(site.name, fields.statistics, statistics),
            )
            for site in fields.sites
        ]
        with _render_signed_document(release, statistics, sites.__getitem__, 1) as expected:
            pass
    except InvalidDocument:
        raise
    except (InvalidReply, InvalidRequest) as error:
        raise InvalidDocument(str(error)) from None
    except (ValueError, OverflowError, RecursionError, msgspec.MsgspecError) as error:
        raise InvalidDocument(f"not a release document: {error}") from None
    if document != expected:
        raise InvalidDocument(_describe_difference(document, expected))


def _identify_release(
    roster: Roster,
    snapshots: Sequence[str],
    as_of: Sequence[str | None],
    definitions: Sequence[bytes],
) -> _Release:
    roster_id = get_roster_id(roster)
    network_id = get_network_snapshot_id(roster_id, roster.lineage, snapshots)
    release_id = get_release_id(network_id, list(map(get_statistic_id, definitions)))
    return _Release(roster, snapshots, as_of, definitions, roster_id, network_id, release_id)


@contextmanager
def _render_signed_document(
    release: _Release, statistics: Sequence[Statistic], read_site: _SiteReader, thread_count: int
) -> Iterator[bytes]:
    """Yield the JSON while other threads check its signatures. Entry or exit raises InvalidReply.

    Nothing that is derived from the JSON may be used before the block has exited.
    """
    roster = release.roster
    offsets = list(accumulate([statistic.value_count for statistic in statistics], initial=0))
    is_large = offsets[-1] >= _MIN_THREADED_VALUES and thread_count > 1
    site_thread_count = min(thread_count, _MAX_SITE_THREAD_COUNT) if is_large else 1
    site_indexes = range(len(roster.members))
    signatures, rows = zip(*map_in_threads(read_site, site_indexes, site_thread_count), strict=True)
    is_invalid = [len(row) != offsets[-1] for row in rows]
    _reject_sites(roster, is_invalid, f"the number of values is not {offsets[-1]}")
    matrix = np.concatenate(rows, dtype=_VALUE_TYPE).reshape(len(rows), -1)

    def get_signed_item(index: int) -> tuple[bytes, bytes, bytes]:
        member, snapshot, as_of = (
            roster.members[index],
            release.snapshots[index],
            release.as_of[index],
        )
        values = matrix[index].data
        message = get_signed_message(release.release_id, member.name, snapshot, as_of, values)
        return signatures[index], message, member.signing_key

    def start_batch() -> SignatureBatch:
        items = map_in_threads(get_signed_item, site_indexes, site_thread_count)
        return SignatureBatch(items, thread_count)

    get_batch = start_task(start_batch, is_background=is_large)
    tables = [matrix[:, start:end].astype(np.int64, copy=False) for start, end in pairwise(offsets)]
    if any(row.itemsize == _VALUE_TYPE.itemsize for row in rows):
        _check_magnitudes(roster, statistics, tables, max(-int(matrix.min()), int(matrix.max())))
    yield _render_document(release, signatures, statistics, tables, thread_count)
    is_invalid = [not is_valid for is_valid in get_batch().wait_for_results()]
    _reject_sites(roster, is_invalid, "the signature does not match the snapshot, as_of and values")


def _check_magnitudes(
    roster: Roster, statistics: Sequence[Statistic], tables: Sequence[IntArray], max_magnitude: int
) -> None:
    for statistic, table in zip(statistics, tables, strict=True):
        limit = get_value_limit(statistic, len(table))
        if max_magnitude > limit:
            is_invalid = ((table.min(axis=1) < -limit) | (table.max(axis=1) > limit)).tolist()
            _reject_sites(roster, is_invalid, f"a value's magnitude exceeds {limit}")


def _render_document(
    release: _Release,
    signatures: Sequence[bytes],
    statistics: Sequence[Statistic],
    tables: Sequence[IntArray],
    thread_count: int,
) -> bytes:
    site_names = release.roster.site_names
    header = _Header(
        DOCUMENT_FORMAT,
        release.release_id.hex(),
        release.roster.dataset,
        release.network_snapshot_id.hex(),
        release.roster_id.hex(),
        list(map(_Site, site_names, release.snapshots, release.as_of, map(bytes.hex, signatures))),
    )
    site_keys = tuple(map(msgspec.json.encode, site_names))
    fragments = [msgspec.json.encode(header).removesuffix(b"}"), b',"statistics":[']
    for index, (definition, table) in enumerate(zip(release.definitions, tables, strict=True)):
        if index:
            fragments.append(b",")
        fragments += render_result(definition, statistics[index], site_keys, table, thread_count)
    fragments.append(b"]}")
    return b"".join(fragments)


def _compress_document(document: bytes, thread_count: int) -> bytes:
    job_count = -(-len(document) // _COMPRESSION_JOB_BYTES)
    thread_count = min(thread_count, job_count)
    parameters = zstandard.ZstdCompressionParameters.from_level(
        _COMPRESSION_LEVEL,
        hash_log=_COMPRESSION_HASH_LOG,
        write_checksum=1,
        threads=0 if thread_count == 1 else thread_count,
        job_size=_COMPRESSION_JOB_BYTES,
    )
    return zstandard.ZstdCompressor(compression_params=parameters).compress(document)


def _reject_sites(roster: Roster, is_invalid: Sequence[bool], reason: str) -> None:
    if any(is_invalid):
        names = [name for name, flag in zip(roster.site_names, is_invalid, strict=True) if flag]
        raise InvalidReply(f"{', '.join(names)}: {reason}", names)


def _decode_document(document: bytes) -> _Document:
    document_format = msgspec.json.decode(document, type=_FormatField).format
    if document_format != DOCUMENT_FORMAT:
        raise InvalidDocument(
            f"the document has format {document_format}; this version of stickystats reads "
            f"format {DOCUMENT_FORMAT}"
        )
    return msgspec.json.decode(document, type=_Document)


def _check_header(header: _Document, roster: Roster) -> _Release:
    if not header.statistics:
        raise InvalidDocument("the document has no statistics")
    release = _identify_release(
        roster,
        [site.snapshot for site in header.sites],
        [site.as_of for site in header.sites],
        [bytes(result.definition) for result in header.statistics],
    )
    for field, actual, expected, source in (
        ("roster", header.roster, release.roster_id.hex(), "the given roster"),
        ("dataset", header.dataset, roster.dataset, "the given roster"),
        ("sites", [site.name for site in header.sites], roster.site_names, "the given roster"),
        ("snapshot", header.snapshot, release.network_snapshot_id.hex(), "its sites"),
        ("id", header.id, release.release_id.hex(), "its snapshot and definitions"),
    ):
        if actual != expected:
            raise InvalidDocument(
                f"the document has {field}={actual!r}; expected {expected!r} from {source}"
            )
    return release


def _extract_values(
    site_name: str, results: Sequence[_Result], statistics: Sequence[Statistic]
) -> IntArray:
    """Return the values that the site signed: its counts, or its sums, of every statistic."""
    parts = []
    for index, (result, statistic) in enumerate(zip(results, statistics, strict=True)):
        entry = result.sites.get(site_name)
        if entry is None:
            raise InvalidDocument(f"statistics[{index}] has no values of {site_name}")
        values = decode_integers(entry.sums if statistic.measure else entry.values)
        if len(values) != statistic.value_count:
            raise ValueError(
                f"statistics[{index}] has {len(values)} values of {site_name}; "
                f"expected {statistic.value_count}"
            )
        parts.append(values)
    return np.concatenate(parts)


def _describe_difference(document: bytes, expected: bytes) -> str:
    size_bytes = min(len(document), len(expected))
    is_different = np.frombuffer(document, np.uint8, size_bytes) != np.frombuffer(
        expected, np.uint8, size_bytes
    )
    offset = int(is_different.argmax()) if is_different.any() else size_bytes
    context = slice(max(offset - 30, 0), offset + 20)
    return (
        f"the document differs at byte {offset} from the one that its signed values give: "
        f"found {document[context]!r}, expected {expected[context]!r}"
    )
