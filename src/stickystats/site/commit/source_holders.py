"""Which hosts hold a snapshot's source files, and whose checks a vote therefore needs."""

from collections.abc import Collection, Mapping, Sequence

from msgspec.structs import replace

from stickystats.protocol.source_file import SourceFile, SourceState
from stickystats.protocol.source_report import SourceReport
from stickystats.site.state.model import Dataset

_HELD_STATES = (SourceState.UNCHANGED, SourceState.CHANGED)


def merge_report(
    previous: SourceReport | None, result: SourceReport, sources: Sequence[SourceFile]
) -> tuple[SourceReport, str]:
    """Return the report to log after a check's `result`, and why that check is incomplete."""
    previous = previous or SourceReport(result.host, b"")
    old_states = previous.states or bytes([SourceState.ABSENT]) * len(sources)
    changed_mounts = _find_changed_mounts(previous, result)
    states, error = bytearray(old_states), ""
    for index, (old_state, state) in enumerate(zip(old_states, result.states, strict=True)):
        if state == SourceState.UNREADABLE:
            if old_state != SourceState.ABSENT or sources[index].is_directory:
                error = result.error or f"cannot read {sources[index].path}"
        elif state in _HELD_STATES:
            states[index] = state
        elif old_state in _HELD_STATES and changed_mounts:
            error = f"the file system at {max(changed_mounts)} was mounted or unmounted"
        elif state == SourceState.NO_NEW_FILE:
            states[index] = state
        elif old_state == SourceState.UNCHANGED:  # Deleting a changed file does not restore it.
            states[index] = SourceState.DELETED
    mount_points = (error and previous.mount_points) or result.mount_points
    copy_id = previous.copy_id or result.copy_id
    return SourceReport(result.host, bytes(states), copy_id, mount_points=mount_points), error


def _find_changed_mounts(previous: SourceReport, result: SourceReport) -> set[str]:
    """Return the mount points whose addition or removal may be why a file is absent."""
    if not previous.mount_points or SourceState.ABSENT not in result.states:
        return set()
    # After the deletion of a symbolic link, its target's mount point is only in `mount_table`.
    removed_mounts = set(previous.mount_points).difference(result.mount_points, result.mount_table)
    return removed_mounts | set(result.mount_points).difference(previous.mount_points)


class SourceHolders:
    """The leader's view for one `source_version`: the applied reports, and those it proposed."""

    def __init__(self, dataset: Dataset, hosts: Collection[str]) -> None:
        self._sources, self._hosts = dataset.sources, hosts
        old_hosts = [
            *(host for host in dataset.source_hosts if host in hosts),
            *dataset.drifted_hosts,
        ]
        self.reports = {host: _convert_old_record(dataset, host) for host in old_hosts}
        self.reports |= dataset.source_reports
        self._update_readers()

    def record_result(self, result: SourceReport) -> str:
        """Return why the check is incomplete, or an empty string."""
        report, error = merge_report(self.reports.get(result.host), result, self._sources)
        if report != self.reports.get(result.host):
            self.reports[result.host] = report
            self._update_readers()
        return error

    def share_result(self, result: SourceReport, host: str) -> None:
        """Let another host's complete check stand for `host`, if both read the same inodes."""
        report = self.reports[host]
        is_shared = report.copy_id and report.copy_id == self.reports[result.host].copy_id
        if is_shared and SourceState.CHANGED not in result.states:
            self.record_result(replace(result, host=host, mount_points=report.mount_points))

    def separate_copies(self, hosts: Collection[str], fingerprints: Mapping[str, bytes]) -> None:
        """`hosts` read different files. If they have one `copy_id`, replace it on every host.

        `fingerprints` are by host, and equal for hosts whose latest checks found the same files.
        """
        copy_ids = {self.reports[host].copy_id for host in hosts}
        if len(copy_ids) == 1 and any(copy_ids):
            for host, fingerprint in fingerprints.items():
                if self.reports[host].copy_id in copy_ids:
                    self.reports[host] = replace(self.reports[host], copy_id=fingerprint)

    def list_required_hosts(
        self, checked_hosts: Collection[str], reachable_hosts: Collection[str]
    ) -> list[str]:
        """Return the hosts that a vote still needs after complete checks on `checked_hosts`.

        A host whose files were all deleted is needed only while it is reachable.
        """
        checked_indexes = [self.readers[host] for host in checked_hosts if host in self.readers]
        return [
            host
            for host, indexes in self.readers.items()
            if (indexes or host in reachable_hosts)
            and not any(map(indexes.issubset, checked_indexes))
        ]

    def _update_readers(self) -> None:
        # The hosts that have or had a source file, with the indexes of those that they still have.
        self.readers: dict[str, set[int]] = {}
        file_indexes = {index for index, it in enumerate(self._sources) if not it.is_directory}
        unseen_indexes = set(file_indexes)
        for host, report in self.reports.items():
            if states := {
                index: state
                for index, state in enumerate(report.states)
                if index in file_indexes and state != SourceState.ABSENT
            }:
                self.readers[host] = {index for index in states if states[index] in _HELD_STATES}
                unseen_indexes -= states.keys()
        if unseen_indexes:  # A host that has never reported may have them.
            self.readers |= {it: unseen_indexes for it in self._hosts if it not in self.reports}
        self.drifted_hosts = {
            host for host, report in self.reports.items() if SourceState.CHANGED in report.states
        }


def _convert_old_record(dataset: Dataset, host: str) -> SourceReport:
    """Versions up to 0.5.0 recorded no deletion, and version 0.3.0 not which files changed."""
    changed_indexes: Collection[int] = set(dataset.source_hosts.get(host, ()))
    if not changed_indexes and host in dataset.drifted_hosts:
        changed_indexes = range(len(dataset.sources))
    states = [_HELD_STATES[index in changed_indexes] for index in range(len(dataset.sources))]
    return SourceReport(host, bytes(states))
