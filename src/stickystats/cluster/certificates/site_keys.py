"""Replaces a site's signing and exchange keys, and carries its public keys to the operator."""

from pathlib import Path

import msgspec

from stickystats.cluster.monitoring.status import list_nodes
from stickystats.cluster.provisioning.groups import AUTHORITY_NAME
from stickystats.coordinator.state.registry.sites import check_site_name
from stickystats.protocol.keys import (
    decode_site_keys,
    encode_site_keys,
    get_member,
    list_key_generations,
    replace_roster_keys,
)
from stickystats.protocol.roster import Member, get_key_fingerprint
from stickystats.runtime.files import write_private_file
from stickystats.runtime.net.certificates import check_authority, get_fingerprint


class PublicKeys(msgspec.Struct, frozen=True, tag_field="format", tag=1):
    """What the coordinator registers for a site. It holds no secret."""

    member: Member
    authority: str  # PEM; several certificates while the authority is being replaced.

    def format_fingerprints(self) -> str:
        return (
            f"Key fingerprint of {self.member.name}: {get_key_fingerprint(self.member)}\n"
            f"Authority fingerprint: {get_fingerprint(self.authority.encode())}"
        )


def read_member(directory: Path) -> Member:
    """Return the name and newest public keys of the site in `directory`."""
    name, path = _find_keys_file(directory)
    return get_member(name, decode_site_keys(path.read_bytes()))


def read_previous_members(directory: Path) -> tuple[Member, ...]:
    """Return the public keys that the site has replaced, oldest first."""
    name, path = _find_keys_file(directory)
    generations = list_key_generations(decode_site_keys(path.read_bytes()))
    return tuple(get_member(name, keys) for keys in generations[:-1])


def replace_site_keys(directory: Path) -> Path:
    """Add new signing and exchange keys to the site's keys file, and return its path."""
    _, path = _find_keys_file(directory)
    keys = replace_roster_keys(decode_site_keys(path.read_bytes()))
    return write_private_file(path.resolve(), encode_site_keys(keys))


def export_public_keys(directory: Path, path: Path) -> PublicKeys:
    """Write the new file `path`."""
    keys = PublicKeys(read_member(directory), (directory / AUTHORITY_NAME).read_text())
    with path.open("xb") as file:
        file.write(msgspec.json.format(msgspec.json.encode(keys)) + b"\n")
    return keys


def load_public_keys(path: Path) -> PublicKeys:
    try:
        keys = msgspec.json.decode(path.read_text("utf-8-sig"), type=PublicKeys)
        check_site_name(keys.member.name)
        check_authority(keys.authority.encode(), keys.member.name)
    except ValueError as error:
        raise ValueError(f"{path} is not a file from `site export-keys`: {error}") from None
    return keys


def _find_keys_file(directory: Path) -> tuple[str, Path]:
    nodes = list_nodes(directory)
    config = nodes[0].config
    if config.keys_file is None or nodes[-1].config.group != config.group:
        raise ValueError(f"{directory} is not the directory of one site")
    return config.group, config.keys_file
