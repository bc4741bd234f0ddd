"""Offline verification of a release document.

It checks the signatures, renders the document again and compares the bytes, so no field escapes it.
"""

from collections.abc import Sequence
from functools import partial

import msgspec
import numpy as np

from stickystats.protocol.document import (
    DOCUMENT_FORMAT,
    POOLED_DOCUMENT_FORMAT,
    Header,
    InvalidDocument,
    Release,
    identify_release,
    render_signed_document,
)
from stickystats.protocol.results import IntArray, decode_integers, plan_result
from stickystats.protocol.roster import Roster
from stickystats.protocol.signed_values import InvalidReply
from stickystats.query.errors import InvalidRequest
from stickystats.query.statistics.codec import decode_statistic
from stickystats.query.statistics.model import Statistic
from stickystats.query.statistics.pooled import check_mechanisms


class _SiteValues(msgspec.Struct):
    values: msgspec.Raw
    sums: msgspec.Raw = msgspec.Raw(b"[]")


class _Result(msgspec.Struct):
    definition: msgspec.Raw
    sites: dict[str, _SiteValues] = {}


class _Document(Header):
    statistics: list[_Result]
    masked: dict[str, bytes] = msgspec.field(default_factory=dict)


class _FormatField(msgspec.Struct):
    format: int


def verify_document(document: bytes, roster: Roster) -> None:
    """Raise InvalidDocument unless `document` is, byte for byte, a release by `roster`'s sites."""
    try:
        fields = _decode_document(document)
        release = _check_header(fields, roster)
        statistics = list(map(decode_statistic, release.definitions))
        signatures = [bytes.fromhex(site.signature) for site in fields.sites]
        mechanisms = [statistic.pooled for statistic in statistics]
        check_mechanisms(mechanisms, release.network_snapshot_id, len(roster.members))
        extract_values = _extract_masked_values if mechanisms[0] else _extract_values
        rows = [extract_values(name, fields, statistics) for name in roster.site_names]
        plan_all = partial(plan_result, site_count=len(rows))
        plans = list(map(plan_all, release.definitions, statistics))
        with render_signed_document(release, plans, signatures, np.stack(rows)) as fragments:
            expected = b"".join(fragments)
    except InvalidDocument:
        raise
    except (InvalidReply, InvalidRequest) as error:
        raise InvalidDocument(str(error)) from None
    except (ValueError, OverflowError, RecursionError, msgspec.MsgspecError) as error:
        raise InvalidDocument(f"not a release document: {error}") from None
    if document != expected:
        raise InvalidDocument(_describe_difference(document, expected))


def _decode_document(document: bytes) -> _Document:
    document_format = msgspec.json.decode(document, type=_FormatField).format
    if document_format not in (DOCUMENT_FORMAT, POOLED_DOCUMENT_FORMAT):
        raise InvalidDocument(
            f"the document has format {document_format}; this version of stickystats reads "
            f"formats {DOCUMENT_FORMAT} and {POOLED_DOCUMENT_FORMAT}"
        )
    return msgspec.json.decode(document, type=_Document)


def _check_header(header: _Document, roster: Roster) -> Release:
    if not header.statistics:
        raise InvalidDocument("the document has no statistics")
    release = identify_release(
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


def _extract_masked_values(
    site_name: str, document: _Document, statistics: Sequence[Statistic]
) -> IntArray:
    masked = document.masked.get(site_name, b"")
    size_bytes = 8 * sum(statistic.word_count for statistic in statistics)
    if len(masked) != size_bytes:
        raise InvalidDocument(
            f"`masked` has {len(masked)} bytes of {site_name}; expected {size_bytes}"
        )
    return np.frombuffer(masked, "<i8")


def _extract_values(
    site_name: str, document: _Document, statistics: Sequence[Statistic]
) -> IntArray:
    """Return the values that the site signed: its counts, or its sums, of every statistic."""
    parts = []
    for index, (result, statistic) in enumerate(zip(document.statistics, statistics, strict=True)):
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
