"""What a restore of a backup, or an override of the quorum, changes in the replicated state."""

from stickystats.coordinator.state.model import CoordinatorState
from stickystats.coordinator.state.schemas import find_snapshot_version


def may_report_history(state: CoordinatorState, site: str) -> bool:
    """Return whether one site's word suffices for a lost dataset, schema version or roster.

    These are the operator's decisions, so a site may report them once per rollback.
    """
    return state.rollback is not None and site not in state.rollback.recovered_sites


def list_unrecovered_datasets(state: CoordinatorState, site: str) -> list[str]:
    """Return the site's datasets whose lineage, or whose current snapshot's schema, is unknown."""
    names = []
    for name, view in state.sites[site].datasets.items():
        dataset, snapshot = state.datasets.get(name), view.current_snapshot or ""
        if (
            dataset is None
            or dataset.lineage != view.lineage
            or (snapshot in view.snapshots and not find_snapshot_version(dataset, view, snapshot))
        ):
            names.append(name)
    return names
