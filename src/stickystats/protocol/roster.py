"""A dataset's versioned list of sites and their public keys."""

from collections.abc import Iterable
from itertools import pairwise

import msgspec

from stickystats.query.identity import hash_fields

PUBLIC_KEY_SIZE_BYTES = 32
LINEAGE_SIZE_BYTES = 32
MAX_MEMBERS = 1000


class Member(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A site's name, Ed25519 public key and X25519 public key."""

    name: str
    signing_key: bytes
    exchange_key: bytes


class Roster(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The sites that take part in every release of a dataset, sorted by name."""

    dataset: str
    lineage: bytes
    version: int
    members: tuple[Member, ...]

    @property
    def site_names(self) -> list[str]:
        return [member.name for member in self.members]


def get_roster_id(roster: Roster) -> bytes:
    """Return the hash of every field of `roster`. The cost is linear in the member count."""
    fields = [roster.dataset.encode(), roster.lineage, str(roster.version).encode()]
    for member in roster.members:
        fields += (member.name.encode(), member.signing_key, member.exchange_key)
    return hash_fields("roster", *fields)


def get_key_fingerprint(member: Member) -> str:
    """Return 160 bits of the hash of a site's name and public keys, for people to compare."""
    fields = (member.name.encode(), member.signing_key, member.exchange_key)
    return hash_fields("member", *fields)[:20].hex("-", 4)


def check_roster(roster: Roster) -> None:
    """Raise ValueError unless `roster` is well formed."""
    if len(roster.lineage) != LINEAGE_SIZE_BYTES:
        raise ValueError(
            f"roster lineage has {len(roster.lineage)} bytes; expected {LINEAGE_SIZE_BYTES}"
        )
    if not 1 <= len(roster.members) <= MAX_MEMBERS:
        raise ValueError(f"roster has {len(roster.members)} members; expected 1 to {MAX_MEMBERS}")
    for previous_name, name in pairwise(roster.site_names):
        if previous_name >= name:
            raise ValueError(
                f"roster members must be unique and sorted by name: {name!r} follows "
                f"{previous_name!r}"
            )
    check_members(roster.members)


def check_members(members: Iterable[Member]) -> None:
    """Raise ValueError unless every public key is well formed and belongs to one name."""
    key_owners: dict[bytes, str] = {}
    for member in members:
        for key in (member.signing_key, member.exchange_key):
            if len(key) != PUBLIC_KEY_SIZE_BYTES:
                raise ValueError(
                    f"a public key of {member.name} has {len(key)} bytes; "
                    f"expected {PUBLIC_KEY_SIZE_BYTES}"
                )
            if key_owners.setdefault(key, member.name) != member.name:
                raise ValueError(f"{member.name} and {key_owners[key]} have the same public key")
