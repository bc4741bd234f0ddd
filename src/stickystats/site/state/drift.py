"""The replicated record of which hosts read a dataset's sources, and what changed there."""

from stickystats.protocol.source_report import SourceReport
from stickystats.site.state.audit import AuditEvent, AuditTrail
from stickystats.site.state.commands import RecordSourceCheck, RecordSourceSkip, UnwatchSources
from stickystats.site.state.model import Dataset, SiteState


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


def record_source_skip(state: SiteState, audit: AuditTrail, entry: RecordSourceSkip) -> None:
    dataset = state.datasets.get(entry.dataset)
    if dataset is None or dataset.source_version != entry.source_version:
        return
    if entry.is_skipped == (entry.host in dataset.skipped_hosts):
        return
    dataset.skipped_hosts = tuple(sorted({*dataset.skipped_hosts} ^ {entry.host}))
    kind = "source_skip_started" if entry.is_skipped else "source_skip_ended"
    detail = f"snapshot {dataset.current_snapshot} on host {entry.host}"
    audit.append(AuditEvent(kind, entry.time_ms, entry.dataset, detail))


def unwatch_sources(dataset: Dataset, command: UnwatchSources) -> str:
    """Return the detail for the audit trail. Raises ValueError before it changes anything."""
    if command.snapshot != dataset.current_snapshot:
        raise ValueError(f"snapshot {command.snapshot} is not the current snapshot")
    dataset.source_version += 1  # Discards the checks that are in progress.
    dataset.skipped_hosts = tuple(
        host for host in dataset.skipped_hosts if command.host not in (None, host)
    )
    if (host := command.host) is None:
        dataset.sources, dataset.is_unwatched, dataset.are_sources_lost = (), True, False
        dataset.drifted_hosts, dataset.source_hosts, dataset.source_reports = [], {}, {}
        return f"snapshot {command.snapshot} on every host"
    dataset.source_reports[host] = SourceReport(host, b"")
    dataset.drifted_hosts = [other for other in dataset.drifted_hosts if other != host]
    return f"snapshot {command.snapshot} on host {host}"
