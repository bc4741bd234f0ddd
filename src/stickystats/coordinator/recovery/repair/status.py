"""What the operator must know or do after a rollback, for the leader's status."""

from collections.abc import Iterator

from stickystats.coordinator.recovery.repair.run import RepairRun
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import describe_sites
from stickystats.coordinator.state.registry.schemas import find_snapshot_version

REPAIR_ADVICE = "`stickystats network repair` lists what the operator must repeat"


def list_repair_problems(machine: CoordinatorMachine, run: RepairRun | None) -> Iterator[str]:
    state = machine.state
    for name, dataset in state.datasets.items() if state.rollback_id else ():
        if sites := machine.registry.list_outdated_sites(name):
            queried_sites = run.list_awaited_sites() if run else []
            yield (
                f"dataset {name!r} is closed since the rollback, until it is repaired from "
                f"{describe_sites(sorted({*sites, *queried_sites}))}; each must connect and serve, "
                "or be dropped"
            )
        members = machine.archive.get_roster(dataset.roster_id).site_names
        views = (machine.registry.get_view(site, name) for site in members or state.sites)
        is_unpinned = any(view and dataset.roster_id not in view.roster_ids for view in views)
        if is_unpinned and dataset.proposed_roster_id is None:
            yield f"the coordinator has lost a roster change of {name!r}; {REPAIR_ADVICE}"
    for site, record in state.sites.items():
        for name, view in record.datasets.items() if record.authority else ():
            known, snapshot = state.datasets.get(name), view.current_snapshot or ""
            if (
                known is None
                or known.lineage != view.lineage
                or (snapshot in view.snapshots and not find_snapshot_version(known, view, snapshot))
            ):
                subject = f"{site}'s dataset {name!r}, or a schema of it"
                yield f"the coordinator has lost {subject}; {REPAIR_ADVICE}"
