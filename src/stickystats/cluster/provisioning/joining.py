"""`site init`: creates a site on the hospital's own machine, and redeems its invitation.

Only the site's public keys and the certificate of its authority are sent. They are on disk before
that, and a repeat sends the same ones, so a join whose response was lost can be run again.
"""

import asyncio
import ssl
import tempfile
from collections.abc import Sequence
from pathlib import Path

import msgspec
import uvloop

from stickystats.cluster.certificates.site_keys import read_member, read_previous_members
from stickystats.cluster.monitoring.status import Node, list_nodes
from stickystats.cluster.provisioning.groups import AUTHORITY_NAME, create_site_directory
from stickystats.cluster.provisioning.placement import Placement, check_replica_count
from stickystats.cluster.provisioning.staging import discard_incomplete_files, stage_directory
from stickystats.coordinator.state.registry.sites import check_site_name
from stickystats.filesystem.presence import is_present
from stickystats.protocol.joining import Invitation, JoinRequest, JoinResponse, decode_invitation
from stickystats.protocol.messages import encode
from stickystats.protocol.roster import Member
from stickystats.runtime.config import (
    COORDINATOR_GROUP,
    GROUP_CONFIG_NAME,
    check_proxy,
    parse_address,
    write_config,
)
from stickystats.runtime.files import write_private_file
from stickystats.runtime.net.certificates import check_authority
from stickystats.runtime.net.connection import create_tls_context
from stickystats.runtime.net.joining import call_site_port
from stickystats.runtime.net.proxy import Proxy
from stickystats.site.server.backup_marker import write_join_rollback_id

DEFAULT_REPLICA_COUNT = 3
USED_INVITATION_NAME = "used-invitation"  # The certificate of the latest one, without its key.
DEFAULT_TIMEOUT_S = 15.0
RETRY_INTERVAL_S = 0.25
MAX_PREVIOUS_MEMBERS = 50  # They fit `MAX_JOIN_FRAME_BYTES`.


class JoinError(RuntimeError):
    """The coordinator refused the invitation, or could not be reached."""


def load_invitation(path: Path) -> Invitation:
    try:
        invitation = decode_invitation(Path(path).read_bytes())
        check_site_name(invitation.site)
        check_authority(invitation.coordinator_authority.encode(), COORDINATOR_GROUP)
        if not list(map(parse_address, invitation.coordinators.values())):
            raise ValueError("it lists no coordinator")
    except ValueError as error:
        raise ValueError(f"{path} is not a valid invitation: {error}") from None
    return invitation


def init_site(
    directory: Path,
    invitation: Invitation,
    replica_count: int | None = None,
    base_port: int | None = None,
    hosts: Sequence[str] | None = None,
    proxy: str | None = None,
    timeout_s: float = DEFAULT_TIMEOUT_S,
) -> Member:
    """Create the site unless `directory` holds it already, join, and return its public keys.

    `proxy` replaces the replicas' proxy once a join through it has succeeded.
    """
    directory = Path(directory).absolute()
    check_proxy(proxy)
    discard_incomplete_files(directory)
    if is_existing := is_present(directory / GROUP_CONFIG_NAME):
        _check_existing_site(list_nodes(directory), invitation, replica_count, base_port, hosts)
    else:
        replica_count = DEFAULT_REPLICA_COUNT if replica_count is None else replica_count
        check_replica_count("replica", replica_count)
        peers = Placement(hosts, base_port, replica_count).place_site(
            invitation.site, replica_count
        )
        authority = invitation.coordinator_authority.encode()
        # Keys that the coordinator has registered must survive a power loss.
        with stage_directory(directory) as staged:
            create_site_directory(
                staged, invitation.site, peers, invitation.coordinators, authority
            )
    nodes = list_nodes(directory)
    member, proxy = read_member(directory), proxy or nodes[0].config.proxy
    previous_members = read_previous_members(directory)[-MAX_PREVIOUS_MEMBERS:]
    request = JoinRequest(member, (directory / AUTHORITY_NAME).read_bytes(), previous_members)
    context = _create_context(directory, invitation)
    response = uvloop.run(
        _redeem_invitation(invitation, context, proxy, encode(request), timeout_s)
    )
    # After a repeat, `cluster replace` may have set newer addresses than the invitation's.
    used_path = directory / USED_INVITATION_NAME
    is_repeat = is_present(used_path) and used_path.read_bytes() == invitation.certificate.encode()
    is_repeat |= response.is_legacy_repeat
    for path, config in nodes:
        if not is_existing:  # Otherwise a copy of it may have run before that rollback.
            write_join_rollback_id(path.parent, response.rollback_id)
        coordinators = config.coordinators if is_repeat else invitation.coordinators
        updated = msgspec.structs.replace(config, proxy=proxy, coordinators=coordinators)
        if updated != config:
            write_config(path, updated)
    write_private_file(used_path, invitation.certificate.encode())
    return member


def _check_existing_site(
    nodes: Sequence[Node],
    invitation: Invitation,
    replica_count: int | None,
    base_port: int | None,
    hosts: Sequence[str] | None,
) -> None:
    config, directory = nodes[0].config, nodes[0].config_path.parents[1]
    authority_file = config.coordinator_authority_file
    if config.group != invitation.site or authority_file is None:
        raise ValueError(
            f"{directory} belongs to {config.group}, but the invitation is for {invitation.site}"
        )
    if authority_file.read_text() != invitation.coordinator_authority:
        raise ValueError(
            f"{directory} belongs to another network than the invitation; if the coordinator's "
            "authority was replaced, run `certificates trust-coordinator` first"
        )
    first_port = parse_address(config.peers[config.name])[1]
    if (
        replica_count not in (None, len(config.peers))
        or base_port not in (None, first_port)
        or (hosts and set(hosts[: len(nodes)]) != {node.host for node in nodes})
    ):
        raise ValueError(
            f"{directory} already has replicas at {', '.join(config.peers.values())}; "
            "omit --replicas, --hosts and --base-port to join with them"
        )


def _create_context(directory: Path, invitation: Invitation) -> ssl.SSLContext:
    with tempfile.NamedTemporaryFile("w", dir=directory, prefix=".invitation-") as file:
        file.write(invitation.certificate + invitation.key)
        file.flush()
        try:
            context = create_tls_context(Path(file.name), Path(file.name), None, is_server=False)
        except ssl.SSLError as error:
            raise ValueError(f"the invitation's certificate or key is damaged: {error}") from None
    context.load_verify_locations(cadata=invitation.coordinator_authority)
    return context


async def _redeem_invitation(
    invitation: Invitation,
    context: ssl.SSLContext,
    proxy: str | None,
    request: bytes,
    timeout_s: float,
) -> JoinResponse:
    """Call every replica at once, so that a paused or unreachable one delays nothing."""
    failures = dict.fromkeys(invitation.coordinators, "no response")

    shared_proxy = Proxy(proxy) if proxy else None

    async def call_until_answered(name: str, address: str) -> JoinResponse:
        while True:
            try:
                payload = await call_site_port(
                    name, address, context, shared_proxy, "join", request
                )
                response = msgspec.msgpack.decode(payload, type=JoinResponse)
                if not response.is_retryable:
                    return response
                failures[name] = response.error or ""
            except OSError as error:
                failures[name] = str(error) or type(error).__name__
            await asyncio.sleep(RETRY_INTERVAL_S)

    tasks = [
        asyncio.create_task(call_until_answered(name, address))
        for name, address in invitation.coordinators.items()
    ]
    done, pending = await asyncio.wait(tasks, timeout=timeout_s, return_when="FIRST_COMPLETED")
    for task in pending:
        task.cancel()
    await asyncio.gather(*pending, return_exceptions=True)
    if not done:
        reasons = [
            f"{name} at {invitation.coordinators[name]}: {reason}"
            for name, reason in failures.items()
        ]
        raise JoinError(
            f"no coordinator accepted the invitation within {timeout_s:g} s "
            f"({'; '.join(reasons)}). The keys are kept, so run the command again: with --proxy if "
            "outbound connections need one, or with a new invitation if this one was revoked"
        )
    if (response := done.pop().result()).error is not None:
        raise JoinError(f"the coordinator refused the join: {response.error}")
    return response
