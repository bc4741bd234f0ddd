"""Creates a cluster directory: the coordinator, every site and `client.toml`.

The groups are made as `network init` and `site init` make them. Since one person holds every
directory, the registrations and approvals go into the genesis files instead of over the network.
"""

from collections.abc import Collection, Sequence
from pathlib import Path

from stickystats.cluster.monitoring.status import list_nodes
from stickystats.cluster.network import (
    CLIENT_CONFIG_NAME,
    build_dataset_command,
    create_coordinator,
)
from stickystats.cluster.provisioning.groups import create_site_directory, write_genesis
from stickystats.cluster.provisioning.placement import (
    PORTS_PER_COORDINATOR,
    Placement,
    check_replica_count,
)
from stickystats.cluster.provisioning.staging import discard_incomplete_files, stage_directory
from stickystats.cluster.vocabularies import pin_vocabulary
from stickystats.coordinator.state.commands import RegisterSite
from stickystats.privacy.amounts import Cost
from stickystats.protocol.roster import MAX_MEMBERS, Roster
from stickystats.query.schema.model import Schema, load_schema
from stickystats.runtime.config import COORDINATOR_GROUP, GROUP_CONFIG_NAME
from stickystats.site.state.steward.offers import Approval
from stickystats.store.vocabulary.blocks import open_complete_file
from stickystats.store.vocabulary.directory import VocabularyDirectory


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
    vocabulary_path: Path | None = None,
    vocabulary_datasets: Collection[str] | None = None,
) -> None:
    """Create a cluster with one dataset per schema, each with `budget` at every site.

    Ports are consecutive from `base_port`, the API's first, or else free ports of this machine.
    Replicas go to `hosts` in rotation; the API then uses TLS. The vocabulary is pinned in
    `vocabulary_datasets`, by default in every dataset.
    """
    directory = Path(directory).absolute()
    discard_incomplete_files(directory)
    _check_arguments(directory, site_count, replica_count, coordinator_count, fault_rate)
    schemas = _load_schemas([schema_path] if isinstance(schema_path, str | Path) else schema_path)
    vocabulary = open_complete_file(Path(vocabulary_path)) if vocabulary_path else None
    schemas = [
        pin_vocabulary(schema, vocabulary)
        if vocabulary_datasets is None or schema.dataset in vocabulary_datasets
        else schema
        for schema in schemas
    ]
    if vocabulary is None and any(schema.vocabulary for schema in schemas):
        raise ValueError("a schema pins a vocabulary; give its file with --vocabulary")
    port_count = PORTS_PER_COORDINATOR * coordinator_count + site_count * replica_count
    placement = Placement(hosts, base_port, port_count)
    with stage_directory(directory, must_be_empty=False) as staged:
        _create_groups(
            staged,
            placement,
            site_count,
            replica_count,
            coordinator_count,
            schemas,
            budget,
            fault_rate,
        )
        if vocabulary is not None:
            for node in list_nodes(staged / COORDINATOR_GROUP):
                VocabularyDirectory(node.config.data_directory).install_file(vocabulary)


def _create_groups(
    directory: Path,
    placement: Placement,
    site_count: int,
    replica_count: int,
    coordinator_count: int,
    schemas: list[Schema],
    budget: Cost,
    fault_rate: float,
) -> None:
    authority, site_addresses, coordinator_genesis = create_coordinator(
        directory / COORDINATOR_GROUP, placement, coordinator_count, directory / CLIENT_CONFIG_NAME
    )

    members = {}
    for site in get_site_names(site_count):
        peers = placement.place_site(site, replica_count)
        members[site], site_authority = create_site_directory(
            directory / site, site, peers, site_addresses, authority, fault_rate
        )
        coordinator_genesis.append(RegisterSite(members[site], site_authority))

    site_genesis, sites = [], tuple(sorted(members))
    for schema in schemas:
        command = build_dataset_command(schema, budget.unit, sites)
        coordinator_genesis.append(command)
        roster = Roster(schema.dataset, command.lineage, 1, tuple(map(members.__getitem__, sites)))
        approval = Approval("dataset", schema.dataset, budget.unit, roster, (command.schema,))
        site_genesis.append(approval.create_command(budget))
    write_genesis(directory / COORDINATOR_GROUP, coordinator_genesis)
    for site in sites:
        write_genesis(directory / site, site_genesis)


def _check_arguments(
    directory: Path, site_count: int, replica_count: int, coordinator_count: int, fault_rate: float
) -> None:
    if not 1 <= site_count <= MAX_MEMBERS:
        raise ValueError(f"the site count must be 1 to {MAX_MEMBERS}, got {site_count}")
    check_replica_count("replica", replica_count)
    check_replica_count("coordinator", coordinator_count)
    if not 0 <= fault_rate <= 1:
        raise ValueError(f"the fault rate must be 0 to 1, got {fault_rate}")
    names = (CLIENT_CONFIG_NAME, GROUP_CONFIG_NAME, COORDINATOR_GROUP, *get_site_names(site_count))
    for path in (*(directory / name for name in names), *directory.glob(f"*/{GROUP_CONFIG_NAME}")):
        if path.exists():
            raise FileExistsError(f"{path} already exists; choose another directory")


def _load_schemas(paths: Sequence[Path]) -> list[Schema]:
    schemas = [load_schema(Path(path)) for path in paths]
    datasets = [schema.dataset for schema in schemas]
    if len(set(datasets)) != len(datasets):
        raise ValueError(f"every schema must name another dataset, got {datasets}")
    return schemas
