"""What the operator must know or do after a rollback, for the leader's status."""

from collections.abc import Iterator

from stickystats.coordinator.recovery.repair.run import RepairRun
from stickystats.coordinator.state.admission.gate import REPAIR_ADVICE, describe_reporting_sites
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import describe_sites
from stickystats.coordinator.state.registry.schemas import find_snapshot_version


def list_repair_problems(machine: CoordinatorMachine, run: RepairRun | None) -> Iterator[str]:
    state, gate = machine.state, machine.admission.gate
    reporting_sites = gate.list_reporting_sites() - state.repair_failures.keys()  # Listed below.
    for name, dataset in state.datasets.items() if state.rollback_id else ():
        if sites := machine.registry.list_outdated_sites(name):
            reporting_sites.difference_update(sites)
            queried_sites = run.list_awaited_sites() if run else []
            yield (
                f"dataset {name!r} is closed since the rollback, until it is repaired from "
                f"{describe_sites(sorted({*sites, *queried_sites}))}; each must connect and serve, "
                "or be dropped"
            )
        detail = gate.describe_lost_roster_change(name)
        if detail and (dataset.proposed_roster_id is None or dataset.lost_roster_id):
            yield detail
    if detail := describe_reporting_sites(sorted(reporting_sites)):
        yield detail
    for cause in dict.fromkeys(
        cause for site, cause in state.repair_failures.items() if state.sites[site].authority
    ):
        yield f"lost releases are not recovered: {cause}; then run `stickystats network repair`"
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
