"""Renews and revokes the certificates of one group, with the authority in its directory."""

import asyncio
import logging
import os
import time
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec
import uvloop

from stickystats.cluster.backup.takeover import check_original_is_unreachable
from stickystats.cluster.monitoring.status import (
    STATUS_TIMEOUT_S,
    get_cluster_status,
    list_local_nodes,
    list_members,
    list_nodes,
)
from stickystats.cluster.provisioning.groups import (
    create_missing_replica,
    list_usable_authorities,
    read_authority,
    write_credentials,
)
from stickystats.consensus.errors import check_format_version
from stickystats.filesystem.presence import is_present
from stickystats.runtime.config import load_group_config, parse_address
from stickystats.runtime.files import write_private_file
from stickystats.runtime.net.certificates import (
    CLOCK_SKEW,
    Credentials,
    find_oldest_issuer,
    get_fingerprint,
    get_not_before_s,
    get_serial,
    has_subject,
    issue_certificate,
    list_fingerprints,
)
from stickystats.runtime.net.connection import ADMIN_NAME
from stickystats.runtime.net.revocations import (
    REVOCATION_METHOD,
    Revocations,
    RevocationStore,
    create_revocation_list,
)
from stickystats.runtime.net.rpc import GroupClient, RpcError

SUPERSEDED_NAME = "superseded.json"
SUPERSEDED_FORMAT = 1

logger = logging.getLogger(__name__)


class Leaf(NamedTuple):
    holder: str  # A replica's name, or "admin".
    common_name: str
    certificate_file: Path
    key_file: Path
    hosts: tuple[str, ...] = ()


class _Version(msgspec.Struct):
    format: int = SUPERSEDED_FORMAT


class _Superseded(_Version):
    """The serial numbers, in hex and by holder, of the certificates that were replaced."""

    serials: dict[str, list[Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-fA-F]+\Z")]]] = {}


def list_leaves(group_directory: Path, holder: str | None = None) -> list[Leaf]:
    config = load_group_config(group_directory)
    leaves = [Leaf(ADMIN_NAME, ADMIN_NAME, config.certificate_file, config.key_file)]
    for config_path, node in list_members(group_directory):
        # One replica's failed disk must not block the revocation of another holder.
        is_local = is_present if holder in (None, node.name) else os.path.exists
        if not is_local(config_path):
            continue
        leaves.append(Leaf(node.name, node.name, node.certificate_file, node.key_file))
        if node.api_certificate_file and node.api_key_file and node.api_address:
            hosts = (parse_address(node.api_address)[0],)
            leaves.append(
                Leaf(node.name, "api", node.api_certificate_file, node.api_key_file, hosts)
            )
    if holder is not None and all(leaf.holder != holder for leaf in leaves):
        holders = ", ".join(dict.fromkeys(leaf.holder for leaf in leaves))
        raise ValueError(f"{config.group} has no certificate of {holder!r}; holders: {holders}")
    return [leaf for leaf in leaves if holder in (None, leaf.holder)]


def renew_certificates(group_directory: Path, holder: str | None = None) -> list[Leaf]:
    """Replace the keys and certificates of `holder`, or of all; return those that were replaced."""
    if len(list_fingerprints(read_authority(group_directory).certificate)) > 1:
        if not is_present(load_group_config(group_directory).key_file):  # Lost with authority.key.
            _issue_certificates(group_directory, ADMIN_NAME)
        # Otherwise no command could reach such a replica, not even the one that restarts it.
        remedy = "does not trust the new authority; give it authority.pem, and restart it"
        check_running_replicas(group_directory, "newest_authority", remedy)
    for config_path, config in list_members(group_directory):
        if config.name == holder and not is_present(config_path):
            list_nodes(group_directory)  # Raises without a replica whose settings can be copied.
            create_missing_replica(config_path.parent, config)
    return _issue_certificates(group_directory, holder)


def replace_restored_certificates(
    group_directory: Path, backup_time: datetime, uses_newest_authority: bool
) -> None:
    """Replace and revoke the certificates of a backup, which may have been revoked since.

    The list depends on the backup alone, so restores on several machines do not revoke each other.
    """
    try:
        authority = read_authority(group_directory).certificate
        leaves = [leaf.certificate_file.read_bytes() for leaf in list_leaves(group_directory)]
        fingerprint = find_oldest_issuer(leaves, authority)
    except ValueError as error:  # Versions up to 0.5.0 did not verify the key before a backup.
        return logger.warning("the certificates were not replaced: %s", error)
    issuers = list_usable_authorities(group_directory)
    # During a replacement, the other side may not trust the newest authority yet.
    current = [item for item in issuers if get_fingerprint(item.certificate) == fingerprint]
    issuer = (issuers if uses_newest_authority else current or issuers)[0]
    if not current and not uses_newest_authority:
        logger.warning(
            "the backup lacks the old authority's key, so a group that is restored from it is "
            "disconnected until the other side trusts the new authority"
        )
    cutoff_s = int((min(backup_time, datetime.now(UTC)) - CLOCK_SKEW).timestamp())
    earlier = _list_earlier_certificates(
        group_directory, _issue_certificates(group_directory, None, issuer)
    )
    revocations = Revocations(earlier.serials, dict.fromkeys(earlier.cutoffs_s, cutoff_s))
    _sign_list(group_directory, _open_store(group_directory), revocations)


def _issue_certificates(
    group_directory: Path, holder: str | None, issuer: Credentials | None = None
) -> list[Leaf]:
    group, authority = load_group_config(group_directory).group, read_authority(group_directory)
    leaves = [
        leaf
        for leaf in list_leaves(group_directory, holder)
        # An API certificate from a public authority is the operator's to renew.
        if not leaf.hosts or _is_own_certificate(leaf, group)
    ]
    superseded = read_superseded(group_directory)
    for leaf in leaves:
        with suppress(ValueError):  # A damaged certificate is revoked by its time.
            serial = get_serial(leaf.certificate_file.read_bytes())
            superseded.serials.setdefault(leaf.holder, []).append(f"{serial:x}")
    write_private_file(group_directory / SUPERSEDED_NAME, msgspec.json.encode(superseded))
    replica_directories = [
        node.config.key_file.parent for node in list_local_nodes(group_directory)
    ]
    store = _open_store(group_directory, *replica_directories)
    for leaf in leaves:
        cutoffs_s = store.list_cutoffs_s(group, leaf.common_name)
        credentials = issue_certificate(
            issuer or authority, group, leaf.common_name, leaf.hosts, earlier_cutoffs_s=cutoffs_s
        )
        write_credentials(credentials, leaf.certificate_file, leaf.key_file)
    return leaves


def revoke_superseded(group_directory: Path, holder: str) -> dict[str, str]:
    """Revoke every earlier certificate of `holder`; return why each replica did not confirm."""
    check_original_is_unreachable(group_directory)
    revocations = _list_earlier_certificates(group_directory, list_leaves(group_directory, holder))
    return uvloop.run(_revoke_serials(group_directory, revocations))


def sign_revocations(group_directory: Path) -> None:
    """Issue the group's revocation list again, under its newest authority."""
    check_original_is_unreachable(group_directory)
    uvloop.run(_revoke_serials(group_directory, Revocations()))


def check_running_replicas(group_directory: Path, detail_name: str, remedy: str) -> None:
    """Raise ValueError unless each replica that runs reports the newest authority in its status."""
    expected = list_fingerprints(read_authority(group_directory).certificate)[0]
    for status in get_cluster_status(group_directory):
        if status.state != "down" and status.details[detail_name] != expected:
            raise ValueError(f"{status.name} {remedy}")


def _list_earlier_certificates(group_directory: Path, leaves: list[Leaf]) -> Revocations:
    serials = read_superseded(group_directory).serials
    return Revocations(
        frozenset(int(serial, 16) for leaf in leaves for serial in serials.get(leaf.holder, ())),
        {
            it.holder: get_not_before_s(it.certificate_file.read_bytes())
            for it in leaves
            if not it.hosts
        },
    )


def _open_store(group_directory: Path, *other_directories: Path) -> RevocationStore:
    config = load_group_config(group_directory)
    store = RevocationStore(group_directory, *other_directories)
    store.load_lists(config.group, config.authority_file.read_bytes())
    return store


def _sign_list(group_directory: Path, store: RevocationStore, revocations: Revocations) -> None:
    group, authority = load_group_config(group_directory).group, read_authority(group_directory)
    previous_number = max((item.number for item in store.lists.get(group, ())), default=0)
    number = max(previous_number + 1, time.time_ns() // 1_000_000)
    merged = store.get_revocations(group).get_effective().merge_with(revocations)
    # A merge keeps only a holder's highest cutoff, and a certificate can be exempt from that.
    lower_cutoffs_s = {
        f"{holder} {earlier_cutoff_s}": cutoff_s
        for holder, cutoff_s in revocations.cutoffs_s.items()
        for earlier_cutoff_s in store.list_cutoffs_s(group, holder)
        if earlier_cutoff_s > cutoff_s
    }
    merged = merged.merge_with(Revocations(cutoffs_s=lower_cutoffs_s))
    store.update_list(
        group, create_revocation_list(*authority, number, merged), authority.certificate
    )


async def _revoke_serials(group_directory: Path, revocations: Revocations) -> dict[str, str]:
    config, authority = load_group_config(group_directory), read_authority(group_directory)
    group, store = config.group, _open_store(group_directory)
    failures: dict[str, str] = {}

    async def exchange_list(replica: str) -> None:
        try:
            pem = await client.call(
                replica, REVOCATION_METHOD, store.get_pem(group), STATUS_TIMEOUT_S
            )
            store.update_list(group, pem, authority.certificate)
            failures.pop(replica, None)
        except (RpcError, ValueError) as error:
            failures[replica] = str(error)

    async with GroupClient(config) as client:
        # This directory may be an old copy, so the new list starts from the replicas' latest.
        await asyncio.gather(*map(exchange_list, config.peers))
        _sign_list(group_directory, store, revocations)
        await asyncio.gather(*map(exchange_list, config.peers))
    return failures


def read_superseded(group_directory: Path) -> _Superseded:
    path = group_directory / SUPERSEDED_NAME
    if not is_present(path):
        return _Superseded()
    content = path.read_bytes()
    try:
        version = msgspec.json.decode(content, type=_Version).format
        check_format_version(str(path), version, SUPERSEDED_FORMAT)
        return msgspec.json.decode(content, type=_Superseded)
    except ValueError as error:  # A revocation also covers earlier certificates by their time.
        logger.warning("ignored %s: %s", path, error)
        return _Superseded()


def _is_own_certificate(leaf: Leaf, group: str) -> bool:
    """A key file from `write_credentials` has a copy of the certificate."""
    for path in (leaf.certificate_file, leaf.key_file):
        with suppress(ValueError):
            # Not by its issuer, which may be an authority that the group has dropped.
            return has_subject(path.read_bytes(), group, leaf.common_name)
        if not is_present(leaf.key_file):
            return True
    logger.warning(
        "%s is damaged and was not renewed, since it may be from a public authority; replace it, "
        "or delete %s and renew again",
        leaf.certificate_file,
        leaf.key_file,
    )
    return False
