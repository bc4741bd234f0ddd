"""Creates a cluster directory: the coordinator, every site and `client.toml`."""

import hashlib
import itertools
import re
import secrets
from collections.abc import Iterator, Sequence
from pathlib import Path

import tomli_w

from stickystats.cluster.groups import (
    AUTHORITY_NAME,
    CoordinatorAddresses,
    create_coordinator_directory,
    create_site_directory,
    get_replica_names,
    write_genesis,
    write_private_file,
)
from stickystats.cluster.ports import allocate_ports
from stickystats.coordinator import commands as coordinator_commands
from stickystats.privacy.amounts import Cost, format_amount
from stickystats.protocol.roster import LINEAGE_SIZE_BYTES, MAX_MEMBERS, Member, Roster
from stickystats.query.schema import Schema, encode_schema, load_schema
from stickystats.runtime.config import COORDINATOR_GROUP, format_address
from stickystats.site import commands as site_commands

CLIENT_CONFIG_NAME = "client.toml"
ADMINISTRATOR_NAME = "admin"
LOOPBACK_HOST = "127.0.0.1"
MAX_REPLICAS = 9


def get_site_names(site_count: int) -> list[str]:
    return [f"site-{index:02d}" for index in range(1, site_count + 1)]


def init_cluster(
    directory: Path,
    site_count: int,
    schema_path: Path | Sequence[Path],
    budget: Cost,
    replica_count: int = 3,
    coordinator_count: int = 3,
    base_port: int | None = None,
    hosts: Sequence[str] | None = None,
    fault_rate: float = 0.0,
) -> None:
    """Create a cluster with one dataset per schema, each with `budget` at every site.

    Ports are consecutive from `base_port`, the API's first, or else free ports of this machine.
    Replicas go to `hosts` in rotation; the API then uses TLS.
    """
    directory = Path(directory).absolute()
    _check_arguments(directory, site_count, replica_count, coordinator_count, hosts, fault_rate)
    schemas = _load_schemas([schema_path] if isinstance(schema_path, str | Path) else schema_path)
    ports = _get_ports(base_port, 3 * coordinator_count + site_count * replica_count)
    host_cycle = itertools.cycle(hosts or [LOOPBACK_HOST])

    coordinators = {}
    api_ports = list(itertools.islice(ports, coordinator_count))
    coordinator_names = get_replica_names(COORDINATOR_GROUP, coordinator_count)
    for name, api_port in zip(coordinator_names, api_ports, strict=True):
        host = next(host_cycle)
        coordinators[name] = CoordinatorAddresses(
            *(format_address(host, port) for port in (next(ports), next(ports), api_port))
        )
    coordinator_authority = create_coordinator_directory(
        directory / COORDINATOR_GROUP, coordinators, has_api_tls=bool(hosts)
    )

    site_addresses = {name: addresses.site for name, addresses in coordinators.items()}
    sites = []
    for site in get_site_names(site_count):
        peers = {
            name: format_address(next(host_cycle), next(ports))
            for name in get_replica_names(site, replica_count)
        }
        sites.append(
            create_site_directory(
                directory / site, site, peers, site_addresses, coordinator_authority, fault_rate
            )
        )

    token = secrets.token_urlsafe(32)
    _write_genesis_files(directory, sites, schemas, budget, token)
    scheme = "https" if hosts else "http"
    client_config = {
        "urls": [f"{scheme}://{addresses.api}" for addresses in coordinators.values()],
        "token": token,
    }
    if hosts:
        client_config["ca_file"] = str(directory / COORDINATOR_GROUP / AUTHORITY_NAME)
    write_private_file(directory / CLIENT_CONFIG_NAME, tomli_w.dumps(client_config).encode())


def _check_arguments(
    directory: Path,
    site_count: int,
    replica_count: int,
    coordinator_count: int,
    hosts: Sequence[str] | None,
    fault_rate: float,
) -> None:
    if not 1 <= site_count <= MAX_MEMBERS:
        raise ValueError(f"the site count must be 1 to {MAX_MEMBERS}, got {site_count}")
    for label, count in (("replica", replica_count), ("coordinator", coordinator_count)):
        if not 1 <= count <= MAX_REPLICAS:
            raise ValueError(f"the {label} count must be 1 to {MAX_REPLICAS}, got {count}")
    if not 0 <= fault_rate < 1:
        raise ValueError(f"the fault rate must be at least 0 and below 1, got {fault_rate}")
    for host in hosts or ():
        if not re.fullmatch(r"[A-Za-z0-9_.-]+|[0-9A-Fa-f.]*(:[0-9A-Fa-f.]*){2,}", host):
            raise ValueError(f"a host must be a name or an IP address with no port, got {host!r}")
    if directory.exists() and any(directory.iterdir()):
        raise FileExistsError(f"directory {directory} is not empty; choose a new directory")


def _load_schemas(paths: Sequence[Path]) -> list[Schema]:
    schemas = [load_schema(Path(path)) for path in paths]
    datasets = [schema.dataset for schema in schemas]
    if len(set(datasets)) != len(datasets):
        raise ValueError(f"every schema must name another dataset, got {datasets}")
    return schemas


def _get_ports(base_port: int | None, count: int) -> Iterator[int]:
    if base_port is None:
        return iter(allocate_ports(count))
    if not 1 <= base_port <= 65536 - count:
        raise ValueError(
            f"the cluster needs {count} ports, so the base port must be 1 to {65536 - count}, "
            f"got {base_port}"
        )
    return iter(range(base_port, base_port + count))


def _write_genesis_files(
    directory: Path,
    sites: Sequence[tuple[Member, bytes]],
    schemas: Sequence[Schema],
    budget: Cost,
    token: str,
) -> None:
    members = tuple(sorted((member for member, _ in sites), key=lambda member: member.name))
    site_names = tuple(member.name for member in members)
    token_hash = hashlib.sha256(token.encode()).digest()
    coordinator_genesis: list[coordinator_commands.Command] = [
        coordinator_commands.CreateAnalyst(ADMINISTRATOR_NAME, token_hash, is_administrator=True),
        *(coordinator_commands.RegisterSite(member, authority) for member, authority in sites),
    ]
    site_genesis = []
    for schema in schemas:
        lineage = secrets.token_bytes(LINEAGE_SIZE_BYTES)
        encoded_schema = encode_schema(schema)
        coordinator_genesis.append(
            coordinator_commands.CreateDataset(lineage, encoded_schema, budget.unit, site_names)
        )
        roster = Roster(schema.dataset, lineage, 1, members)
        total = format_amount(budget.amount)
        site_genesis.append(
            site_commands.CreateDataset(roster, (encoded_schema,), budget.unit, total)
        )
    write_genesis(directory / COORDINATOR_GROUP, coordinator_genesis)
    for name in site_names:
        write_genesis(directory / name, site_genesis)
