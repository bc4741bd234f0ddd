"""Offline verification of a document against a roster in the JSON form of `/v1/rosters`."""

import msgspec

from stickystats.client.errors import UnsupportedFormat, VerificationFailed
from stickystats.client.resources import Verification
from stickystats.protocol.document import InvalidDocument
from stickystats.protocol.document_verification import verify_document
from stickystats.protocol.roster import Member, Roster, check_roster, get_roster_id

ROSTER_FORMAT = 1


class _Version(msgspec.Struct):
    format: int


class _Member(msgspec.Struct):
    name: str
    signing_key: str
    exchange_key: str


class _Roster(msgspec.Struct):
    dataset: str
    lineage: str
    version: int
    members: list[_Member]


def decode_roster(encoded: bytes) -> Roster:
    """Return the roster. Its `id` field is ignored, since verification recomputes the id."""
    try:
        version = msgspec.json.decode(encoded, type=_Version).format
        if version != ROSTER_FORMAT:
            raise UnsupportedFormat(
                f"the roster has format {version} and this client reads format {ROSTER_FORMAT}"
            )
        fields = msgspec.json.decode(encoded, type=_Roster)
        members = tuple(
            Member(item.name, bytes.fromhex(item.signing_key), bytes.fromhex(item.exchange_key))
            for item in fields.members
        )
        roster = Roster(fields.dataset, bytes.fromhex(fields.lineage), fields.version, members)
        check_roster(roster)
    except (ValueError, msgspec.DecodeError) as error:
        raise UnsupportedFormat(f"not a roster: {error}") from None
    return roster


def verify_release(document: bytes, encoded_roster: bytes, roster_id: str | None) -> Verification:
    roster = decode_roster(encoded_roster)
    actual_id = get_roster_id(roster).hex()
    if roster_id is not None and roster_id.lower() != actual_id:
        raise VerificationFailed(f"the roster has id {actual_id}; expected roster_id={roster_id}")
    try:
        verify_document(document, roster)
    except InvalidDocument as error:
        raise VerificationFailed(str(error)) from None
    return Verification(actual_id, tuple(roster.site_names), roster_id is not None)
