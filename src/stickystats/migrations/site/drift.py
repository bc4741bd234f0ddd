"""The replicated record of which hosts read a dataset's sources, and what changed there."""

from stickystats.migrations.protocol.source_report import SourceReport
from stickystats.migrations.site.audit import AuditEvent, AuditTrail
from stickystats.migrations.site.commands import RecordSourceCheck, UnwatchSources
from stickystats.migrations.site.model import Dataset, SiteState


def record_source_check(state: SiteState, audit: AuditTrail, entry: RecordSourceCheck) -> None:
    dataset = state.datasets.get(entry.dataset)
    if dataset is None or dataset.source_version != entry.source_version:
        return
    if entry.report is None:
        dataset.source_hosts[entry.host] = entry.changed_indexes
    else:
        dataset.source_reports[entry.host] = entry.report
        dataset.source_hosts.pop(entry.host, None)
    if entry.is_drifted == (entry.host in dataset.drifted_hosts):
        return
    if entry.is_drifted:
        dataset.drifted_hosts.append(entry.host)
    else:
        dataset.drifted_hosts.remove(entry.host)
    kind = "drift_detected" if entry.is_drifted else "drift_cleared"
    detail = f"snapshot {dataset.current_snapshot} on host {entry.host}"
    audit.append(AuditEvent(kind, entry.time_ms, entry.dataset, detail))


def unwatch_sources(dataset: Dataset, command: UnwatchSources) -> str:
    """Return the detail for the audit trail. Raises ValueError before it changes anything."""
    if command.snapshot != dataset.current_snapshot:
        raise ValueError(f"snapshot {command.snapshot} is not the current snapshot")
    dataset.source_version += 1  # Discards the checks that are in progress.
    if (host := command.host) is None:
        dataset.sources, dataset.is_unwatched, dataset.are_sources_lost = (), True, False
        dataset.drifted_hosts, dataset.source_hosts, dataset.source_reports = [], {}, {}
        return f"snapshot {command.snapshot} on every host"
    dataset.source_reports[host] = SourceReport(host, b"")
    dataset.drifted_hosts = [other for other in dataset.drifted_hosts if other != host]
    return f"snapshot {command.snapshot} on host {host}"
