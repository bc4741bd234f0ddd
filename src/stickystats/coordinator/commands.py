"""The entries of the coordinator's replicated log."""

import msgspec

from stickystats.privacy.amounts import Unit
from stickystats.protocol.messages import Message, Position, Refusal, SiteEvent
from stickystats.protocol.roster import Member


class Admit(Message, frozen=True, tag=1):
    """Request a release. `definitions` are canonical under `schema_version`."""

    analyst: str
    dataset: str
    network_snapshot_id: bytes | None  # `None` is the current one.
    schema_version: int
    definitions: tuple[bytes, ...]
    costs: tuple[str, ...]  # As `format_cost`, one per definition.
    purpose: str = ""
    idempotency_key: str | None = None
    site_count: int = 0  # For which margins were resolved to costs; 0 fits any roster.


class CreateAnalyst(Message, frozen=True, tag=2):
    name: str
    token_hash: bytes
    is_administrator: bool = False
    # By dataset, in the unit of its budgets. No entry, no limit.
    quota: dict[str, str] = msgspec.field(default_factory=dict)


class SetQuota(Message, frozen=True, tag=3):
    """Replace all quotas of an analyst."""

    name: str
    quota: dict[str, str]


class SetToken(Message, frozen=True, tag=4):
    """Replace an analyst's token, or revoke it with `None`."""

    name: str
    token_hash: bytes | None


class RegisterSite(Message, frozen=True, tag=5):
    member: Member
    authority: bytes  # The site's own certificate authority, PEM.


class CreateDataset(Message, frozen=True, tag=6):
    """Create a dataset whose roster, version 1, is `sites`. The schema holds its name."""

    lineage: bytes
    schema: bytes
    unit: Unit
    sites: tuple[str, ...]


class ProposeRoster(Message, frozen=True, tag=7):
    """Offer a roster. It takes effect once each member has pinned it and has a snapshot."""

    dataset: str
    sites: tuple[str, ...]


class ExtendSchema(Message, frozen=True, tag=8):
    schema: bytes


Command = (
    Admit
    | CreateAnalyst
    | SetQuota
    | SetToken
    | RegisterSite
    | CreateDataset
    | ProposeRoster
    | ExtendSchema
)


class Genesis(Message, frozen=True, tag=1):
    commands: tuple[Command, ...]


class Submission(Message, frozen=True, tag=2):
    """A command from any replica's API, applied once however often it is proposed."""

    origin: bytes  # Random per process.
    sequence: int
    floor: int  # The origin no longer waits for a lower sequence.
    time_ms: int
    command: Command


class RecordSiteEvent(Message, frozen=True, tag=3):
    site: str
    event: SiteEvent


class CloseAttempt(Message, frozen=True):
    release_id: bytes
    attempt: int
    positions: dict[str, Position]


class Publish(CloseAttempt, frozen=True, tag=4):
    document: bytes  # In its stored form.


class Refuse(CloseAttempt, frozen=True, tag=5):
    """Logged once every site has acknowledged the abort."""

    refusal: Refusal
    charged_sites: tuple[str, ...]


AnyEntry = Genesis | Submission | RecordSiteEvent | Publish | Refuse

decode_entry = msgspec.msgpack.Decoder(AnyEntry).decode
# A genesis file is `messages.encode` of a list of commands.
decode_genesis = msgspec.msgpack.Decoder(tuple[Command, ...]).decode
