"""Which statistic each site draws for a request; see `query.statistics.restriction`.

A worker restricts the definitions to each older schema in use, outside `apply`. The admission then
fixes the result by site, so that this ledger and the sites' own name the same draws.
"""

from collections import defaultdict

from stickystats.migrations.coordinator.accounting.budgets import Sites
from stickystats.migrations.coordinator.archive import Network
from stickystats.migrations.coordinator.commands import IdsBySchema
from stickystats.migrations.coordinator.model import Request
from stickystats.migrations.coordinator.registry.datasets import Registry
from stickystats.migrations.coordinator.registry.schemas import (
    find_schema_content,
    list_approved_digests,
)
from stickystats.migrations.protocol.messages import Restriction
from stickystats.protocol.schema_transfer import get_schema_digest
from stickystats.query.canonical.form_version import (
    ORIGINAL_FORM_VERSION,
    get_form_version,
)
from stickystats.query.identity import get_statistic_id

Draws = dict[bytes, tuple[Sites, int]]  # By statistic id: the sites that draw it, and its cost.


def group_sites_by_schema(registry: Registry, network: Network) -> dict[bytes, list[str]]:
    """Return the sites by the digest of their snapshot's schema."""
    name, groups = network.record.dataset, defaultdict(list)
    for site, snapshot in network.snapshots_by_site.items():
        if (view := registry.get_view(site, name)) is not None and snapshot in view.snapshots:
            digests = list_approved_digests(registry.get_dataset(name), view)
            if 1 <= (number := view.snapshots[snapshot].schema_version) <= len(digests):
                groups[digests[number - 1]].append(site)
    return groups


def list_older_schemas(registry: Registry, network: Network) -> dict[bytes, bytes]:
    """Return, by digest, the schemas of the sites' snapshots that differ from the network's.

    A lineage of `ORIGINAL_FORM_VERSION` has none, since its draws have always been unrestricted.
    """
    dataset = registry.get_dataset(network.record.dataset)
    schema_count = len(dataset.schemas) + len(dataset.aliased_schemas)
    if schema_count == 1 or get_form_version(dataset.lineage) == ORIGINAL_FORM_VERSION:
        return {}
    own_digest = get_schema_digest(dataset.schemas[network.record.schema_version - 1])
    return {
        digest: schema
        for digest in group_sites_by_schema(registry, network)
        if digest != own_digest and (schema := find_schema_content(dataset, digest))
    }


def create_restrictions(ids_by_site: dict[str, tuple[bytes, ...]]) -> tuple[Restriction, ...]:
    groups = defaultdict(list)
    for site, statistic_ids in ids_by_site.items():
        if statistic_ids:
            groups[statistic_ids].append(site)
    return tuple(Restriction(tuple(sites), ids) for ids, sites in groups.items())


def assign_restrictions(
    registry: Registry, network: Network, ids_by_schema: IdsBySchema
) -> tuple[Restriction, ...]:
    """Give each site of `network` the ids for the schema of its snapshot."""
    if not ids_by_schema:
        return ()
    groups = group_sites_by_schema(registry, network)
    return create_restrictions(
        {site: ids_by_schema.get(digest, ()) for digest, sites in groups.items() for site in sites}
    )


def select_statistic(request: Request, index: int) -> Request:
    """Return a copy of `request` that has only one of its statistics."""
    statistic_id = get_statistic_id(definition := request.definitions[index])
    costs = {statistic_id: request.costs[statistic_id]}
    restrictions = tuple(
        Restriction(item.sites, (item.statistic_ids[index],)) for item in request.restrictions
    )
    return request.copy(definitions=(definition,), costs=costs, restrictions=restrictions)


def list_draws(request: Request, all_sites: Sites) -> Draws:
    """Return the draws of `request` at `all_sites`, which may be only some of its sites."""
    if not request.restrictions:
        return {key: (all_sites, cost) for key, cost in request.costs.items()}
    own_ids = tuple(map(get_statistic_id, request.definitions))
    other_sites = set(all_sites).difference(*(item.sites for item in request.restrictions))
    drawing_sites: dict[bytes, set[str]] = defaultdict(set)
    costs = {}
    for group in (*request.restrictions, Restriction(tuple(other_sites), own_ids)):
        for own_id, drawn_id in zip(own_ids, group.statistic_ids, strict=True):
            drawing_sites[drawn_id].update(group.sites)
            costs[drawn_id] = request.costs[own_id]
    return {
        key: (sites, cost)
        for key, cost in costs.items()
        if (sites := tuple(filter(drawing_sites[key].__contains__, all_sites)))
    }
