"""An invitation, and the one exchange in which a site redeems it.

An invitation's credential is a TLS client certificate from an authority that is made for it alone.
The coordinator keeps that authority's certificate and the hash of the leaf, and no secret.
"""

import msgspec

from stickystats.protocol.messages import Message, Text
from stickystats.protocol.roster import Member

INVITATION_FORMAT = 1
INVITATION_NAME = "invitation"  # The common name of the leaf.


class Invitation(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The content of an invitation file. Certificates and the key are PEM."""

    format: int = INVITATION_FORMAT
    site: str
    expires_at: str
    coordinators: dict[str, str]  # The site port of each replica.
    coordinator_authority: str
    certificate: str
    key: str

    def __repr__(self) -> str:
        return f"Invitation(site={self.site!r})"


class JoinRequest(Message, frozen=True):
    member: Member
    authority: bytes  # The site's own certificate authority, PEM.
    previous_members: tuple[Member, ...] = ()  # The public keys that the site has replaced.


class JoinResponse(Message, frozen=True):
    error: Text | None = None
    is_retryable: bool = False
    is_legacy_repeat: bool = False  # The invitation was first redeemed before version 0.6.0.
    rollback_id: bytes = b""  # The coordinator's, at the join.


class _Header(msgspec.Struct):
    format: int


def encode_invitation(invitation: Invitation) -> bytes:
    return msgspec.json.format(msgspec.json.encode(invitation)) + b"\n"


def decode_invitation(content: bytes) -> Invitation:
    """Raise ValueError if `content` is malformed or has another format."""
    invitation_format = msgspec.json.decode(content, type=_Header).format
    if invitation_format != INVITATION_FORMAT:
        raise ValueError(f"format is {invitation_format}; this version reads {INVITATION_FORMAT}")
    return msgspec.json.decode(content, type=Invitation)
