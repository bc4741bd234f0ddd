"""What a restore has left for the steward to do, for `site restore` and for the status."""

from collections.abc import Iterator

from stickystats.site.state.model import SiteState


def list_restore_problems(state: SiteState) -> Iterator[str]:
    if state.is_restore_unchecked:
        yield "the site was restored, and serves no release until it has reached the coordinator"
    for name, dataset in state.datasets.items():
        if dataset.has_unaccounted_time:
            yield (
                f"the site and the coordinator were both rolled back, or the site has rebooted "
                f"since the coordinator was, so charges of {name} may be missing; it makes no new "
                "draw until `stickystats site account`"
            )
        if state.missing_position is None and dataset.charged + dataset.reserved > dataset.total:
            yield (
                f"the restored charges of {name} exceed its total, so free requests are refused "
                "too; raise it with `stickystats site budget --set`"
            )
        if dataset.snapshots and dataset.current_snapshot is None:
            yield f"a restore retired the current snapshot of {name}; publish a new snapshot id"
        if dataset.are_sources_lost:
            yield (
                f"a rollback lost the record of the source files of {name}, so new releases are "
                "refused; publish its current snapshot again, or run `stickystats site unwatch` "
                "if the export was deleted"
            )
        for snapshot_id, snapshot in dataset.snapshots.items():
            if snapshot.missing_schema_digest and not snapshot.is_retired:
                yield (
                    f"a rollback lost the schema of {name} {snapshot_id}; approve that schema "
                    "again, or publish under a new snapshot id and retire this one"
                )
            if not snapshot.fingerprint and not snapshot.is_retired:
                remedy = "" if snapshot_id == dataset.current_snapshot else " or retire it"
                yield f"no intact store of {name} {snapshot_id}; publish it again{remedy}"
