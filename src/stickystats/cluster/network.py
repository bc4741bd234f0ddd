"""A network operator's operations on the coordinator. Every function blocks.

A refused or failed operation raises RpcError, and an invalid argument ValueError.
"""

import os
import secrets
import ssl
import time
from collections.abc import Sequence
from datetime import timedelta
from pathlib import Path
from typing import NamedTuple

import msgspec
import tomli_w
import uvloop

from stickystats.cluster.monitoring.status import get_running_addresses, list_local_nodes
from stickystats.cluster.provisioning.groups import (
    AUTHORITY_NAME,
    create_coordinator_directory,
    write_genesis,
)
from stickystats.cluster.provisioning.placement import (
    PORTS_PER_COORDINATOR,
    Placement,
    check_replica_count,
)
from stickystats.cluster.provisioning.staging import stage_directory
from stickystats.cluster.vocabularies import pin_vocabulary, upload_vocabulary
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.registry.overview import (
    DESCRIBE_METHOD,
    DatasetOverview,
    NetworkOverview,
)
from stickystats.coordinator.state.registry.sites import check_site_name
from stickystats.coordinator.state.registry.tokens import create_token, hash_token
from stickystats.privacy.amounts import Unit
from stickystats.protocol.joining import INVITATION_NAME, Invitation, encode_invitation
from stickystats.protocol.messages import encode
from stickystats.protocol.repair_messages import POLL_INTERVAL_S, REPAIR_METHOD, RepairReport
from stickystats.protocol.roster import LINEAGE_SIZE_BYTES
from stickystats.protocol.times import format_time
from stickystats.query.canonical.form_version import create_lineage
from stickystats.query.schema.model import Schema, encode_schema
from stickystats.runtime.config import ConfigError, GroupConfig, load_group_config
from stickystats.runtime.files import write_private_file
from stickystats.runtime.net.certificates import create_authority, issue_certificate
from stickystats.runtime.net.joining import hash_certificate
from stickystats.runtime.net.rpc import GroupClient
from stickystats.store.vocabulary.blocks import open_complete_file

CLIENT_CONFIG_NAME = "client.toml"
ADMINISTRATOR_NAME = "admin"
DEFAULT_TIMEOUT_S = 30.0
DEFAULT_INVITATION_LIFETIME = timedelta(days=7)
MAX_INVITATION_LIFETIME = timedelta(days=90)
SIGNING_SECRET_BYTES = 32


class NewCoordinator(NamedTuple):
    authority: bytes
    site_addresses: dict[str, str]
    genesis: list[commands.GenesisItem]


def init_network(
    directory: Path,
    replica_count: int = 3,
    base_port: int | None = None,
    hosts: Sequence[str] | None = None,
    site_addresses: Sequence[str] = (),
    api_addresses: Sequence[str] = (),
) -> None:
    """Create the coordinator of a network with no sites, and `client.toml`, in `directory`."""
    directory = Path(directory).absolute()
    check_replica_count("replica", replica_count)
    placement = Placement(hosts, base_port, PORTS_PER_COORDINATOR * replica_count)
    placement.set_public_addresses(replica_count, site=site_addresses, api=api_addresses)
    with stage_directory(directory) as staged:
        create_coordinator(staged, placement, replica_count, staged / CLIENT_CONFIG_NAME)


def create_coordinator(
    directory: Path, placement: Placement, replica_count: int, client_config_path: Path
) -> NewCoordinator:
    """Create the coordinator's directory, with its signing secret and first administrator."""
    replicas = placement.place_coordinators(replica_count)
    authority = create_coordinator_directory(directory, replicas, has_api_tls=placement.has_hosts)
    token = create_token()
    token_hash = hash_token(token)
    administrator = commands.CreateAnalyst(ADMINISTRATOR_NAME, token_hash, is_administrator=True)
    secret = commands.GenesisSecret(secrets.token_bytes(SIGNING_SECRET_BYTES))
    genesis: list[commands.GenesisItem] = [secret, administrator]
    write_genesis(directory, genesis)
    scheme = "https" if placement.has_hosts else "http"
    client_config = {
        "urls": [f"{scheme}://{addresses.api}" for addresses in replicas.values()],
        "token": token,
    }
    if placement.has_hosts:
        # Relative, because the directory is copied to other machines.
        authority_path = (directory / AUTHORITY_NAME).relative_to(client_config_path.parent)
        client_config["ca_file"] = str(authority_path)
    write_private_file(client_config_path, tomli_w.dumps(client_config).encode())
    site_addresses = {name: addresses.site for name, addresses in replicas.items()}
    return NewCoordinator(authority, site_addresses, genesis)


def build_dataset_command(
    schema: Schema, unit: Unit, sites: tuple[str, ...] = ()
) -> commands.CreateDataset:
    """Return the command that creates a dataset with a new lineage."""
    lineage = create_lineage(LINEAGE_SIZE_BYTES)
    return commands.CreateDataset(lineage, encode_schema(schema), unit, sites)


def check_removed_sites(removed_sites: Sequence[str], known_sites: Sequence[str]) -> None:
    """A misspelled name would readmit the site that was meant."""
    if unknown := [site for site in removed_sites if site not in known_sites]:
        known = ", ".join(known_sites) or "none"
        raise ValueError(
            f"--removed-site {unknown[0]!r} is none of the coordinator's sites: {known}"
        )


class OperatorClient:
    """`timeout_s` bounds each wait for a quorum of coordinators."""

    def __init__(self, directory: Path, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        self._directory = Path(directory)
        self._config: GroupConfig = load_group_config(directory)
        self._timeout_s = timeout_s
        if self._config.role != "coordinator":
            raise ConfigError(f"{directory} is a site's directory, not the coordinator's")

    def get_overview(self) -> NetworkOverview:
        return msgspec.msgpack.decode(self._call_leader(DESCRIBE_METHOD, b""), type=NetworkOverview)

    def get_dataset(self, name: str) -> DatasetOverview:
        datasets = {dataset.name: dataset for dataset in self.get_overview().datasets}
        if name not in datasets:
            known = ", ".join(datasets) or "none"
            raise ValueError(f"there is no dataset {name!r}; datasets: {known}")
        return datasets[name]

    def create_dataset(
        self, schema: Schema, unit: Unit, vocabulary_path: Path | None = None
    ) -> None:
        schema = self._store_vocabulary(schema, vocabulary_path)
        self.submit_command(build_dataset_command(schema, unit))

    def extend_schema(self, schema: Schema, vocabulary_path: Path | None = None) -> None:
        schema = self._store_vocabulary(schema, vocabulary_path)
        self.submit_command(commands.ExtendSchema(encode_schema(schema)))

    def upload_vocabulary(self, path: Path) -> str:
        """Return its digest."""
        file = open_complete_file(path)
        uvloop.run(upload_vocabulary(self._config, file.digest, file, self._timeout_s))
        return file.digest

    def _store_vocabulary(self, schema: Schema, path: Path | None) -> Schema:
        """Pin the file at `path`. The log names a digest only once a majority has its file."""
        file = open_complete_file(path) if path else None
        if (schema := pin_vocabulary(schema, file)).vocabulary:
            uvloop.run(upload_vocabulary(self._config, schema.vocabulary, file, self._timeout_s))
        return schema

    def invite_site(
        self, site: str, path: Path, lifetime: timedelta = DEFAULT_INVITATION_LIFETIME
    ) -> Invitation:
        """Write the invitation of `site` to the new file `path`. It replaces any earlier one."""
        check_site_name(site)
        if not timedelta() < lifetime <= MAX_INVITATION_LIFETIME:
            raise ValueError(
                f"an invitation's lifetime must be positive and at most "
                f"{MAX_INVITATION_LIFETIME.days} days, got {lifetime}"
            )
        expires_ms = int(1000 * (time.time() + lifetime.total_seconds()))
        authority = create_authority(site)
        # The leaf outlives the invitation, so that an expiry gets a message and not a TLS alert.
        leaf = issue_certificate(authority, site, INVITATION_NAME)
        invitation = Invitation(
            site=site,
            expires_at=format_time(expires_ms),
            coordinators=self._get_site_addresses(),
            coordinator_authority=self._config.authority_file.read_text(),
            certificate=leaf.certificate.decode(),
            key=leaf.key.decode(),
        )
        leaf_hash = hash_certificate(ssl.PEM_cert_to_DER_cert(invitation.certificate))
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
            try:
                command = commands.InviteSite(site, authority.certificate, leaf_hash, expires_ms)
                self.submit_command(command)
            except BaseException:
                path.unlink()
                raise
            file.write(encode_invitation(invitation))
        return invitation

    def _get_site_addresses(self) -> dict[str, str]:
        peers = self._config.peers
        addresses: dict[str, str | None] = dict.fromkeys(peers)
        for _, config in list_local_nodes(self._directory):
            # Another group port means an unused copy from before the replica's replacement.
            if config.peers[config.name] == peers.get(config.name):
                addresses[config.name] = config.site_address
        for name, fields in get_running_addresses(self._directory).items():
            addresses[name] = fields["site_address"]
        if unknown := [name for name, address in addresses.items() if address is None]:
            raise ValueError(
                f"an invitation lists every coordinator replica; start {', '.join(unknown)}, or "
                f"copy its current directory into {self._directory}"
            )
        return {name: str(address) for name, address in sorted(addresses.items())}

    def change_roster(
        self,
        dataset: str,
        added_sites: Sequence[str] = (),
        dropped_sites: Sequence[str] = (),
        discards_proposal: bool = False,
    ) -> None:
        members = {site.name for site in self.get_dataset(dataset).sites}
        # A recovery may already have repeated the drop of a site that has joined.
        members.update(site.name for site in self.get_overview().sites if site.fingerprint)
        if unknown := [site for site in dropped_sites if site not in members]:
            raise ValueError(f"no roster of {dataset!r} lists {', '.join(unknown)}")
        if both := sorted(set(added_sites) & set(dropped_sites)):
            raise ValueError(f"cannot both add and drop {', '.join(both)}")
        self.submit_command(
            commands.ChangeRoster(
                dataset, tuple(added_sites), tuple(dropped_sites), discards_proposal
            )
        )

    def remove_site(self, site: str, is_forced: bool = False) -> None:
        if all(item.name != site for item in self.get_overview().sites):
            raise ValueError(f"site {site!r} has neither joined nor been invited")
        self.submit_command(commands.RemoveSite(site, is_forced))

    def confirm_sites(self, removed_sites: Sequence[str] = (), is_override: bool = False) -> None:
        check_removed_sites(removed_sites, [site.name for site in self.get_overview().sites])
        override_id = secrets.token_bytes(16) if is_override else b""
        self.submit_command(commands.ConfirmSites(tuple(removed_sites), override_id))

    def repair_history(self) -> RepairReport:
        """Copy from every site what the coordinator's log lacks."""
        payload = encode(secrets.randbits(62))
        while True:
            result = self._call_leader(REPAIR_METHOD, payload)
            if (fields := msgspec.msgpack.decode(result)) is not None:
                return RepairReport(*map(tuple, fields))
            time.sleep(POLL_INTERVAL_S)

    def submit_command(self, command: commands.Command) -> None:
        call = commands.Call(secrets.token_bytes(commands.CALL_ID_BYTES))
        self._call_leader(commands.SUBMIT_METHOD, encode((command, call)))

    def _call_leader(self, method: str, payload: bytes) -> bytes:
        async def call_coordinator() -> bytes:
            async with GroupClient(self._config) as client:
                return await client.call_leader(method, payload, self._timeout_s)

        return uvloop.run(call_coordinator())
