"""Which hosts hold a snapshot's source files, and whose checks a vote therefore needs."""

from collections import Counter
from collections.abc import Collection, Sequence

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
    changed_mounts, replaced_mounts = _find_changed_mounts(previous, result)
    states, error = bytearray(old_states), ""
    for index, (old_state, state) in enumerate(zip(old_states, result.states, strict=True)):
        if state == SourceState.UNREADABLE:
            if old_state != SourceState.ABSENT or sources[index].is_directory:
                error = result.error or f"cannot read {sources[index].path}"
        elif state in _HELD_STATES:
            states[index] = state
        elif old_state in (*_HELD_STATES, SourceState.DELETED) and changed_mounts:
            error = f"the file system at {max(changed_mounts)} was mounted or unmounted"
        elif old_state in _HELD_STATES and replaced_mounts:  # A reboot can change a volume's id.
            error = f"another file system was mounted at {max(replaced_mounts)}"
        elif state == SourceState.NO_NEW_FILE:
            states[index] = state
        elif old_state == SourceState.UNCHANGED:  # Deleting a changed file does not restore it.
            states[index] = SourceState.DELETED
    report = replace(result, states=bytes(states), error="", mount_table=())
    if error and previous.mount_points:
        report = replace(report, mount_points=previous.mount_points, volume_ids=previous.volume_ids)
    if error and previous.copy_id != result.copy_id:  # `states` then describe no single copy.
        report = replace(report, copy_id=b"")
    return report, error


def _find_changed_mounts(previous: SourceReport, result: SourceReport) -> tuple[set[str], set[str]]:
    """If a file is absent, return the mount points added or removed, and those of other volumes."""
    if not previous.mount_points or SourceState.ABSENT not in result.states:
        return set(), set()
    old_counts, counts = Counter(previous.mount_points), Counter(result.mount_points)
    # After the deletion of a symbolic link, its target's mount point is only in `mount_table`.
    removed_counts = old_counts - (counts | Counter(result.mount_table))
    replaced_mounts = {
        path
        for path, volume_id in result.volume_ids.items()
        if previous.volume_ids.get(path, volume_id) != volume_id
    }
    return set(removed_counts + (counts - old_counts)), replaced_mounts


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

    def set_hosts(self, hosts: Collection[str]) -> None:
        self._hosts = hosts
        self._update_readers()

    def record_result(self, result: SourceReport) -> str:
        """Return why the check is incomplete, or an empty string."""
        report, error = merge_report(self.reports.get(result.host), result, self._sources)
        if report != self.reports.get(result.host):
            self.reports[result.host] = report
            self._update_readers()
        return error

    def share_result(self, result: SourceReport, host: str) -> None:
        """Let another host's complete check stand for `host`, if both read the same copy."""
        report = self.reports[host]
        if b"" != report.copy_id == result.copy_id and SourceState.CHANGED not in result.states:
            self.record_result(replace(report, states=result.states))

    def has_substitute(self, host: str, checked_hosts: Collection[str]) -> bool:
        """Return whether a holder among `checked_hosts` covers every known file of `host`."""
        return any(
            host not in self.readers or self._can_replace_host(other, host)
            for other in checked_hosts
            if other in self.readers
        )

    def list_unchecked_hosts(self, checked_hosts: Collection[str]) -> list[str]:
        """Return the holders whose own copy none of `checked_hosts` reads."""
        return [
            host
            for host in self.readers
            if not any(self._have_same_copy(other, host) for other in checked_hosts)
        ]

    def _can_replace_host(self, checked_host: str, host: str) -> bool:
        """A separate copy must have had every file of `host`, and have each that `host` has."""
        if not self.readers[host] <= self.readers[checked_host]:
            return False
        if self._have_same_copy(checked_host, host):
            return True
        held_indexes = self._held_indexes.get(host, self.readers[host])
        return held_indexes <= self._held_indexes.get(checked_host, set())

    def _have_same_copy(self, *hosts: str) -> bool:
        copy_ids = {self.reports[it].copy_id if it in self.reports else b"" for it in hosts}
        return len(set(hosts)) == 1 or (len(copy_ids) == 1 and all(copy_ids))

    def _update_readers(self) -> None:
        # By host: the indexes of the files that it has or had, and of those that it still has.
        self.readers: dict[str, set[int]] = {}
        self._held_indexes: dict[str, set[int]] = {}
        file_indexes = {index for index, it in enumerate(self._sources) if not it.is_directory}
        unseen_indexes = set(file_indexes)
        for host, report in self.reports.items():
            if states := {
                index: state
                for index, state in enumerate(report.states)
                if index in file_indexes and state != SourceState.ABSENT
            }:
                self.readers[host] = set(states)
                self._held_indexes[host] = {it for it in states if states[it] in _HELD_STATES}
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
