"""Creates the directory of one group: its authority, keys, certificates and configuration.

    site-01/
        group.toml, admin.pem, admin.key     for steward and operator commands
        authority.pem, authority.key         the group's certificate authority
        site.keys, coordinator-authority.pem sites only
        genesis                              the group's first commands
        site-01-r1/                          one directory per replica
            node.toml, certificate.pem, private.key, node.lock, node.log
            data/                            all of the replica's state

Nothing here needs another group's secrets, so each organisation can create its own directory.
"""

import secrets
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from stickystats.protocol.keys import encode_site_keys, generate_site_keys, get_member
from stickystats.protocol.messages import Message
from stickystats.protocol.roster import Member
from stickystats.runtime.config import (
    COORDINATOR_GROUP,
    GROUP_CONFIG_NAME,
    NODE_CONFIG_NAME,
    GroupConfig,
    NodeConfig,
    Role,
    parse_address,
    write_config,
)
from stickystats.runtime.files import inherit_group_owner, write_private_file
from stickystats.runtime.genesis import encode_genesis
from stickystats.runtime.net.certificates import (
    Credentials,
    create_authority,
    has_matching_key,
    issue_certificate,
    match_keys,
)
from stickystats.runtime.net.connection import ADMIN_NAME

MEMORY_DIRECTORY = Path("/dev/shm")
AUTHORITY_NAME = "authority.pem"
AUTHORITY_KEY_NAME = "authority.key"
GENESIS_NAME = "genesis"
_GENERATED_FIELDS = (
    "name",
    "data_directory",
    "witness_path",
    "certificate_file",
    "key_file",
    "authority_file",
    "genesis_file",
)


class CoordinatorAddresses(NamedTuple):
    """The three ports of a coordinator replica."""

    group: str
    site: str
    api: str


def get_replica_names(group: str, replica_count: int) -> list[str]:
    return [f"{group}-r{index}" for index in range(1, replica_count + 1)]


def create_site_directory(
    directory: Path,
    name: str,
    peers: Mapping[str, str],
    coordinators: Mapping[str, str],
    coordinator_authority: bytes,
    fault_rate: float = 0.0,
    proxy: str | None = None,
) -> tuple[Member, bytes]:
    """Create a site with an empty genesis; return its public keys and its PEM authority."""
    authority = _create_group(directory, name, "site", peers)
    keys = generate_site_keys()
    keys_file = write_private_file(directory / "site.keys", encode_site_keys(keys))
    coordinator_authority_file = write_private_file(
        directory / "coordinator-authority.pem", coordinator_authority
    )
    for replica in peers:
        create_replica_directory(
            directory / replica,
            authority,
            group=name,
            role="site",
            peers=dict(peers),
            coordinators=dict(coordinators),
            coordinator_authority_file=coordinator_authority_file,
            keys_file=keys_file,
            fault_rate=fault_rate,
            proxy=proxy,
        )
    return get_member(name, keys), authority.certificate


def create_coordinator_directory(
    directory: Path, replicas: Mapping[str, CoordinatorAddresses], has_api_tls: bool
) -> bytes:
    """Create the coordinator with an empty genesis; return its PEM authority."""
    peers = {name: addresses.group for name, addresses in replicas.items()}
    authority = _create_group(directory, COORDINATOR_GROUP, "coordinator", peers)
    for name, addresses in replicas.items():
        api_files = _get_api_files(directory / name) if has_api_tls else {}
        create_replica_directory(
            directory / name,
            authority,
            group=COORDINATOR_GROUP,
            role="coordinator",
            peers=peers,
            site_address=addresses.site,
            api_address=addresses.api,
            **api_files,
        )
    return authority.certificate


def create_replica_directory(
    directory: Path, authority: Credentials, **settings: Any
) -> NodeConfig:
    """Create the replica `directory.name`. `settings` are further fields of `NodeConfig`."""
    name = directory.name
    config = NodeConfig(
        name=name,
        data_directory=directory / "data",
        witness_path=create_witness_path(name),
        certificate_file=directory / "certificate.pem",
        key_file=directory / "private.key",
        authority_file=directory.parent / AUTHORITY_NAME,
        genesis_file=directory.parent / GENESIS_NAME,
        **settings,
    )
    for path in (directory, config.data_directory):
        path.mkdir(mode=0o700, exist_ok=True)  # A mount point, or from an interrupted command.
        path.chmod(0o700)
        inherit_group_owner(path, path.parent)
    credentials = issue_certificate(authority, config.group, name)
    write_credentials(credentials, config.certificate_file, config.key_file)
    if config.api_certificate_file and config.api_key_file and config.api_address:
        hosts = [parse_address(config.api_address)[0]]
        credentials = issue_certificate(authority, config.group, "api", hosts)
        write_credentials(credentials, config.api_certificate_file, config.api_key_file)
    write_config(directory / NODE_CONFIG_NAME, config)
    return config


def create_missing_replica(directory: Path, config: NodeConfig) -> None:
    """Create the directory of a replica that was only on another machine, with new certificates."""
    authority, settings = read_authority(directory.parent), msgspec.structs.asdict(config)
    for name in _GENERATED_FIELDS:
        del settings[name]
    if config.api_certificate_file:
        settings |= _get_api_files(directory)
    create_replica_directory(directory, authority, **settings)


def _get_api_files(directory: Path) -> dict[str, Path]:
    return {"api_certificate_file": directory / "api.pem", "api_key_file": directory / "api.key"}


def read_authority(directory: Path) -> Credentials:
    """Return the certificate authority of the group in `directory`."""
    key_path = directory / AUTHORITY_KEY_NAME
    authority = Credentials((directory / AUTHORITY_NAME).read_bytes(), key_path.read_bytes())
    with suppress(ValueError):
        if has_matching_key(authority):
            return authority
    raise ValueError(
        f"{key_path} is not the key of the first authority in {AUTHORITY_NAME}; restore that file, "
        "or run `certificates replace-authority`"
    )


def list_usable_authorities(directory: Path) -> list[Credentials]:
    """Return each trusted authority whose key is in `directory`, newest first."""
    keys = (directory / AUTHORITY_KEY_NAME).read_bytes()
    return match_keys((directory / AUTHORITY_NAME).read_bytes(), keys)


def write_genesis(directory: Path, commands: Sequence[Message]) -> None:
    """Set the first commands of the group in `directory`, before its first start."""
    write_private_file(directory / GENESIS_NAME, encode_genesis(commands))


def write_credentials(credentials: Credentials, certificate_file: Path, key_file: Path) -> None:
    # The key file alone is a usable pair, in case the second write does not happen.
    write_private_file(key_file, credentials.key + credentials.certificate)
    write_private_file(certificate_file, credentials.certificate)


def create_witness_path(name: str, directory: Path = MEMORY_DIRECTORY) -> Path:
    # Random, so that a new replica never reads the witness of an earlier one with its name.
    return directory / f"stickystats-{name}-{secrets.token_hex(8)}.witness"


def _create_group(directory: Path, group: str, role: Role, peers: Mapping[str, str]) -> Credentials:
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    if any(directory.iterdir()):
        raise FileExistsError(f"directory {directory} is not empty")
    config = GroupConfig(
        group=group,
        role=role,
        peers=dict(peers),
        certificate_file=directory / "admin.pem",
        key_file=directory / "admin.key",
        authority_file=directory / AUTHORITY_NAME,
    )
    authority = create_authority(group)
    write_credentials(authority, config.authority_file, directory / AUTHORITY_KEY_NAME)
    admin_credentials = issue_certificate(authority, group, ADMIN_NAME)
    write_credentials(admin_credentials, config.certificate_file, config.key_file)
    write_config(directory / GROUP_CONFIG_NAME, config)
    write_genesis(directory, [])
    return authority
