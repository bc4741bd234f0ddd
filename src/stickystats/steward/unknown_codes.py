"""The share of a load's codes that the pinned vocabulary lacks. Only replicas have that file."""

import logging
from typing import TYPE_CHECKING

from msgspec.structs import replace

from stickystats.query.schema.codes import get_official_spelling
from stickystats.query.schema.model import Column, Schema
from stickystats.runtime.net.rpc import RpcError
from stickystats.site.server.methods import MAX_LOOKUP_CODES, FindKnownCodes
from stickystats.steward.client import StewardClient

if TYPE_CHECKING:
    from stickystats.ingest.load import LoadReport

logger = logging.getLogger(__name__)


def add_unknown_codes(client: StewardClient, schema: Schema, report: "LoadReport") -> "LoadReport":
    """Data may have such codes, so an unavailable vocabulary causes only a warning."""
    if schema.vocabulary is None:
        return report
    events = dict(report.events)
    try:
        for table in (table for table in schema.tables if table.name in events):
            counts = events[table.name].code_counts
            unknown_codes = {
                it.name: _list_unknown_codes(client, schema.vocabulary, it, [*counts[it.name]])
                for it in table.columns
                if it.name in counts and it.system
            }
            events[table.name] = replace(events[table.name], unknown_codes=unknown_codes)
    except RpcError as error:
        logger.warning("warning: the codes were not compared with the vocabulary: %s", error)
    return replace(report, events=events)


def _list_unknown_codes(
    client: StewardClient, digest: str, column: Column, codes: list[str]
) -> list[str]:
    known_codes, spellings = set(), [get_official_spelling(column, code) for code in codes]
    for start in range(0, len(codes), MAX_LOOKUP_CODES):
        page = spellings[start : start + MAX_LOOKUP_CODES]
        known_codes.update(client.call_leader(FindKnownCodes(digest, column.system or "", page)))
    return [code for code, text in zip(codes, spellings, strict=True) if text not in known_codes]
