"""The release document: assembly from sealed replies, the stored form, and offline verification.

A document is a pure function of the roster, the definitions and the sites' signed values.
Verification checks the signatures, renders the document again and compares the bytes, so no field
escapes it.
"""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard

from stickystats.protocol.parallel import map_in_threads
from stickystats.protocol.results import IntArray, decode_integers, get_value_limit, render_result
from stickystats.protocol.roster import Member, Roster, get_roster_id
from stickystats.protocol.seal import (
    Buffer,
    InvalidReply,
    get_signed_message,
    is_signature_valid,
    open_replies,
)
from stickystats.query.errors import InvalidRequest
from stickystats.query.identity import get_network_snapshot_id, get_release_id, get_statistic_id
from stickystats.query.statistic import Statistic, decode_statistic

DOCUMENT_FORMAT = 1
# Noisy digits have few useful matches: a small hash table halves the time for 3% more bytes.
_COMPRESSION_LEVEL = 1
_COMPRESSION_HASH_LOG = 10
_COMPRESSION_JOB_BYTES = 512 * 2**10
# With fewer values per site, only the signature checks gain from threads.
_MIN_THREADED_VALUES = 1024
_MIN_SIGNATURES_PER_THREAD = 10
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


class _Identifiers(NamedTuple):
    roster_id: bytes
    network_snapshot_id: bytes
    release_id: bytes


def assemble_document(job: AssemblyJob, thread_count: int = 1) -> bytes:
    """Open and verify the replies, and return the document in its stored (compressed) form.

    Raises InvalidReply, which names the sites to ask again.
    """
    roster = job.roster
    identifiers = _derive_identifiers(roster, job.snapshots, job.definitions)
    if identifiers[1:] != (job.network_snapshot_id, job.release_id):
        raise ValueError(
            f"release_id {job.release_id.hex()} or network_snapshot_id does not follow from the "
            "job's roster, snapshots and definitions"
        )
    statistics = [decode_statistic(definition) for definition in job.definitions]
    value_threads = _select_thread_count(sum(item.value_count for item in statistics), thread_count)
    opened = open_replies(roster, job.release_id, job.replies, value_threads)
    sites = [
        _Site(member.name, snapshot, as_of, signature.hex())
        for member, snapshot, as_of, (signature, _) in zip(
            roster.members, job.snapshots, job.as_of, opened, strict=True
        )
    ]
    site_values = [values for _, values in opened]
    document = _render_document(
        roster, identifiers, sites, job.definitions, statistics, site_values, thread_count
    )
    parameters = zstandard.ZstdCompressionParameters.from_level(
        _COMPRESSION_LEVEL,
        hash_log=_COMPRESSION_HASH_LOG,
        write_checksum=1,
        threads=0 if value_threads == 1 else value_threads,
        job_size=_COMPRESSION_JOB_BYTES,
    )
    return zstandard.ZstdCompressor(compression_params=parameters).compress(document)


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
        definitions = [bytes(result.definition) for result in fields.statistics]
        identifiers = _check_header(fields, roster, definitions)
        statistics = [decode_statistic(definition) for definition in definitions]
        site_values = [
            _extract_values(name, fields.statistics, statistics) for name in roster.site_names
        ]
        expected = _render_document(
            roster, identifiers, fields.sites, definitions, statistics, site_values
        )
    except InvalidDocument:
        raise
    except (InvalidReply, InvalidRequest) as error:
        raise InvalidDocument(str(error)) from None
    except (ValueError, OverflowError, RecursionError, msgspec.MsgspecError) as error:
        raise InvalidDocument(f"not a release document: {error}") from None
    if document != expected:
        raise InvalidDocument(_describe_difference(document, expected))


def _select_thread_count(value_count: int, max_thread_count: int) -> int:
    return max_thread_count if value_count >= _MIN_THREADED_VALUES else 1


def _derive_identifiers(
    roster: Roster, snapshots: Sequence[str], definitions: Sequence[bytes]
) -> _Identifiers:
    roster_id = get_roster_id(roster)
    network_snapshot_id = get_network_snapshot_id(roster_id, roster.lineage, snapshots)
    release_id = get_release_id(network_snapshot_id, list(map(get_statistic_id, definitions)))
    return _Identifiers(roster_id, network_snapshot_id, release_id)


def _render_document(
    roster: Roster,
    identifiers: _Identifiers,
    sites: list[_Site],
    definitions: Sequence[bytes],
    statistics: Sequence[Statistic],
    site_values: Sequence[Buffer],
    thread_count: int = 1,
) -> bytes:
    """Check the sites' signatures and values, raising InvalidReply, and return the JSON."""
    _check_signatures(roster, identifiers.release_id, sites, site_values, thread_count)
    tables = _split_values(roster, statistics, site_values)
    header = _Header(
        DOCUMENT_FORMAT,
        identifiers.release_id.hex(),
        roster.dataset,
        identifiers.network_snapshot_id.hex(),
        identifiers.roster_id.hex(),
        sites,
    )
    site_keys = [msgspec.json.encode(site.name) for site in sites]
    fragments = [msgspec.json.encode(header).removesuffix(b"}"), b',"statistics":[']
    for index, (definition, statistic) in enumerate(zip(definitions, statistics, strict=True)):
        if index:
            fragments.append(b",")
        value_threads = _select_thread_count(statistic.value_count, thread_count)
        fragments += render_result(definition, statistic, site_keys, tables[index], value_threads)
    fragments.append(b"]}")
    return b"".join(fragments)


def _check_signatures(
    roster: Roster,
    release_id: bytes,
    sites: Sequence[_Site],
    site_values: Sequence[Buffer],
    thread_count: int,
) -> None:
    def get_arguments(index: int) -> tuple[Member, bytes, bytes]:
        member, site, values = roster.members[index], sites[index], site_values[index]
        message = get_signed_message(release_id, member.name, site.snapshot, site.as_of, values)
        return member, bytes.fromhex(site.signature), message

    # Two passes, because the threads of the second would contend for the GIL with the first.
    value_threads = _select_thread_count(len(site_values[0]) // _VALUE_TYPE.itemsize, thread_count)
    arguments = map_in_threads(get_arguments, range(len(roster.members)), value_threads)
    is_invalid = map_in_threads(
        lambda item: not is_signature_valid(*item),
        arguments,
        min(thread_count, len(arguments) // _MIN_SIGNATURES_PER_THREAD or 1),
    )
    _reject_sites(roster, is_invalid, "the signature does not match the snapshot, as_of and values")
    # The document's text of a signature is copied to the rendering, so only one spelling may pass.
    is_invalid = [site.signature != bytes.fromhex(site.signature).hex() for site in sites]
    _reject_sites(roster, is_invalid, "the signature is not lower-case hexadecimal")


def _split_values(
    roster: Roster, statistics: Sequence[Statistic], site_values: Sequence[Buffer]
) -> list[IntArray]:
    """Return one array of shape (sites, value_count) per statistic."""
    value_counts = [statistic.value_count for statistic in statistics]
    total_count = sum(value_counts)
    is_invalid = [len(values) != total_count * _VALUE_TYPE.itemsize for values in site_values]
    _reject_sites(roster, is_invalid, f"the number of values is not {total_count}")
    matrix = np.frombuffer(b"".join(site_values), _VALUE_TYPE).astype(np.int64, copy=False)
    matrix = matrix.reshape(len(site_values), total_count)
    tables, start = [], 0
    for statistic, value_count in zip(statistics, value_counts, strict=True):
        table = matrix[:, start : start + value_count]
        limit = get_value_limit(statistic, len(site_values))
        is_invalid = ((table.min(axis=1) < -limit) | (table.max(axis=1) > limit)).tolist()
        _reject_sites(roster, is_invalid, f"a value's magnitude exceeds {limit}")
        tables.append(table)
        start += value_count
    return tables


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


def _check_header(header: _Header, roster: Roster, definitions: Sequence[bytes]) -> _Identifiers:
    identifiers = _derive_identifiers(roster, [site.snapshot for site in header.sites], definitions)
    for field, actual, expected, source in (
        ("roster", header.roster, identifiers.roster_id.hex(), "the given roster"),
        ("dataset", header.dataset, roster.dataset, "the given roster"),
        ("sites", [site.name for site in header.sites], roster.site_names, "the given roster"),
        ("snapshot", header.snapshot, identifiers.network_snapshot_id.hex(), "its sites"),
        ("id", header.id, identifiers.release_id.hex(), "its snapshot and definitions"),
    ):
        if actual != expected:
            raise InvalidDocument(
                f"the document has {field}={actual!r}; expected {expected!r} from {source}"
            )
    return identifiers


def _extract_values(
    site_name: str, results: Sequence[_Result], statistics: Sequence[Statistic]
) -> bytes:
    """Return the bytes that the site signed: its counts, or its sums, of every statistic."""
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
        parts.append(values.astype(_VALUE_TYPE, copy=False).tobytes())
    return b"".join(parts)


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
