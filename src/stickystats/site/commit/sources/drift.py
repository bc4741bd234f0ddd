"""Drift confirmation, without I/O: a vote waits until the holders of the sources have checked them.

Only the leader runs it. The prepares that arrive between two flushes form a batch. While their
scans run, the leader asks each host that reads the sources for a check that begins after the batch
arrived. It proposes any news before it lets the batch vote, and the ledger refuses a prepare while
a host is drifted. A leader's proposals apply in order, so no report can overtake a newer one.

A yes vote needs a complete check by every holder that answers, however slowly. A host stays a
holder after a deletion, since other rows can appear at the same path. A holder is skipped if it is

    silent, and another host has checked all of its files; or
    down, the leader's store is intact, and the policy has no `requires_source`.

A skipped host is still asked for each batch, and is awaited again from its first answer.
"""

import math
from collections import deque
from collections.abc import Callable, Collection, Iterator, Mapping
from dataclasses import dataclass, field
from functools import partial
from typing import Literal, NamedTuple, Protocol

from stickystats.protocol.source_file import SourceFile
from stickystats.protocol.source_report import SourceReport
from stickystats.site.commit.jobs import DrawJob, DrawValues
from stickystats.site.commit.sources.probes import Probe
from stickystats.site.commit.sources.source_holders import SourceHolders
from stickystats.site.commit.sources.store_copies import StoreCopies
from stickystats.site.state.commands import RecordSourceCheck, RecordSourceSkip
from stickystats.site.state.machine import SiteMachine

BACKGROUND_INTERVAL_MS = 1000.0
RETRY_INTERVAL_MS = 200.0  # After a failed check, while a batch waits.
MAX_TICK_MS = 50.0  # A longer time between two ticks is this process's own pause.
TICK_INTERVAL_MS = 40.0  # While a timeout is running.
# From the last vote that skipped a host until the log records the end. Otherwise a host that is
# silent intermittently would add two audit events per batch.
SKIP_END_DELAY_MS = 2000.0


class Check(NamedTuple):
    host: str
    dataset: str
    sources: tuple[SourceFile, ...]
    number: int  # Repeating a check with its number polls it, and does not start it again.
    is_for_vote: bool  # Otherwise it may trust timestamps on every file system.


# A check continues after "running", and after "stalled", which means no recent progress.
CheckProgress = SourceReport | Literal["running", "stalled"]
# "failed" is an error response from the host, and "unreachable" is no response.
CheckResult = CheckProgress | Literal["failed", "unreachable"]
# The callback must run later and exactly once.
StartCheck = Callable[[Check, Callable[[CheckResult], None]], None]

_ERRORS = {
    "stalled": "its file system is slow or hangs",
    "failed": "its check fails, and its log names the cause",
    "unreachable": "no replica there answers",
}


class Replica(Protocol):
    @property
    def machine(self) -> SiteMachine: ...

    @property
    def leader_term(self) -> int | None:
        """The term in which this replica leads, or `None` if it does not lead."""

    def get_time_ms(self) -> int: ...

    def propose(self, entry: RecordSourceCheck | RecordSourceSkip) -> None: ...

    def finish_job(self, job: DrawJob, values: DrawValues) -> None: ...


@dataclass(slots=True)
class _Batch:
    number: int = 0
    is_drifted: bool | None = None  # `None` until the checks suffice.
    finished_jobs: list[tuple[DrawJob, DrawValues]] = field(default_factory=list)


@dataclass(slots=True)
class _Watch:
    """The checks of one dataset's current sources."""

    dataset: str
    source_version: int
    sources: tuple[SourceFile, ...]
    holders: SourceHolders
    batches: deque[_Batch]  # Those that wait for checks, oldest first.
    logged_reports: dict[str, SourceReport]  # By host, proposals included.
    skip_times_ms: dict[str, float]  # Of the latest skip, by host that is logged as skipped.
    hosts: dict[str, str] = field(default_factory=dict)  # By replica.
    probes: dict[str, Probe] = field(default_factory=dict)  # By host.
    former_probes: dict[str, Probe] = field(default_factory=dict)  # Of hosts without a replica.

    def set_hosts(self, hosts: Mapping[str, str]) -> None:
        """Keep the reports, some of which may be proposed and not applied yet."""
        self.hosts = dict(hosts)
        distinct_hosts = list(dict.fromkeys(hosts.values())) if self.sources else []
        self.probes = {host: self.probes.get(host) or Probe(host) for host in distinct_hosts}
        self.holders.set_hosts(distinct_hosts)

    def get_probe(self, host: str) -> Probe:
        """A host whose last replica has moved is permanently down."""
        if host in self.probes:
            return self.probes[host]
        probe = self.former_probes.setdefault(host, Probe(host, error="it has no replica"))
        probe.call_duration_ms = probe.silence_duration_ms = math.inf
        return probe

    def list_asked_probes(self) -> list[Probe]:
        """The other hosts have reported no source file, and check only in the background."""
        holders = self.holders
        unreported_hosts = [host for host in self.probes if host not in holders.reports]
        hosts = [*holders.readers, *sorted(holders.drifted_hosts), *unreported_hosts]
        return list(map(self.get_probe, dict.fromkeys(hosts)))

    def list_checked_hosts(self, batch_number: int) -> list[str]:
        return [host for host, probe in self.probes.items() if probe.checked_number > batch_number]


class DriftConfirmation:
    """Call `tick` before each group of inputs and at the deadline, and `flush` afterwards."""

    def __init__(
        self,
        replica: Replica,
        name: str,
        hosts: Mapping[str, str],
        copies: StoreCopies,
        start_check: StartCheck,
    ) -> None:
        """`hosts` has the host of every replica, including `name`. A peer's changes if it moves."""
        self._replica = replica
        self._hosts = hosts
        self._local_host = hosts[name]
        self._copies = copies
        self._start_check = start_check
        self._term: int | None = None
        self._last_number = 0
        self._now_ms = self._background_deadline_ms = -math.inf
        self._watches: dict[str, _Watch] = {}  # By dataset.
        self._open_batches: dict[str, _Batch] = {}  # By dataset.
        self._job_batches: dict[DrawJob, _Batch] = {}

    def begin_job(self, job: DrawJob) -> None:
        if not job.needs_source_check:
            return
        self._update_leadership()
        if (batch := self._open_batches.get(job.entry.dataset)) is None:
            batch = self._open_batches[job.entry.dataset] = _Batch()
        self._job_batches[job] = batch

    def finish_job(self, job: DrawJob, values: DrawValues) -> None:
        """Pass the result of a scan to the participant, once its batch is decided."""
        if not job.needs_source_check:
            return self._replica.finish_job(job, values)
        self._update_leadership()
        if (batch := self._job_batches.pop(job, None)) is not None:
            batch.finished_jobs.append((job, values))
            self._release_jobs(batch)

    def request_background_check(self) -> None:
        self._background_deadline_ms = -math.inf

    def is_source_unavailable(self, name: str) -> bool:
        """Return whether the votes on dataset `name` need a host whose latest check failed."""
        return name in self._watches and bool(self._list_blocking_probes(self._watches[name]))

    def list_problems(self, name: str) -> Iterator[str]:
        """Describe the failing checks of dataset `name`. Only the leader knows them."""
        if not self._update_leadership() or not (watch := self._get_watch(name)).sources:
            return
        subject = f"the source files of {name}"
        if not watch.holders.readers:
            yield (
                f"no replica can read {subject}, so a change is not detected; make them readable, "
                "or accept that with `site unwatch`"
            )
        for probe in self._list_blocking_probes(watch):
            yield (
                f"releases wait until host {probe.host} has checked {subject}: {probe.error}; "
                "if the files or the host are permanently gone, run `site unwatch`"
            )

    def tick(self, now_ms: float) -> None:
        elapsed_ms, self._now_ms = now_ms - self._now_ms, now_ms
        self._update_leadership()
        for probe in self._list_remote_probes():
            probe.advance_time(min(elapsed_ms, MAX_TICK_MS))

    def flush(self) -> None:
        is_background_due = self._now_ms >= self._background_deadline_ms
        if is_background_due:
            self._background_deadline_ms = self._now_ms + BACKGROUND_INTERVAL_MS
        if not self._update_leadership():
            return
        for watch in map(self._get_watch, self._replica.machine.state.datasets):
            if (batch := self._open_batches.pop(watch.dataset, None)) is not None:
                batch.number = self._take_number()
                watch.batches.append(batch)
            self._share_results(watch)
            self._propose_reports(watch)
            self._start_checks(watch, is_background_due)
            self._decide_batches(watch)
            self._end_skips(watch)

    def get_deadline_ms(self) -> float:
        deadline_ms = self._background_deadline_ms
        for probe in self._list_remote_probes():
            if (remaining_ms := probe.get_remaining_ms()) is not None:
                deadline_ms = min(deadline_ms, self._now_ms + min(remaining_ms, TICK_INTERVAL_MS))
        return deadline_ms

    def _update_leadership(self) -> bool:
        """Return whether this replica leads. The participant forgets its jobs with each term."""
        term = self._replica.leader_term
        if term != self._term:
            self._term = term
            self._watches, self._open_batches, self._job_batches = {}, {}, {}
        return term is not None

    def _take_number(self) -> int:
        self._last_number += 1
        return self._last_number

    def _get_watch(self, name: str) -> _Watch:
        dataset, watch = self._replica.machine.state.datasets[name], self._watches.get(name)
        if watch is None or watch.source_version != dataset.source_version:
            holders = SourceHolders(dataset, list(self._hosts.values()) if dataset.sources else [])
            watch = self._watches[name] = _Watch(
                name,
                dataset.source_version,
                dataset.sources,
                holders,
                watch.batches if watch else deque(),
                dict(holders.reports),
                dict.fromkeys(dataset.skipped_hosts, self._now_ms),
            )
        if watch.hosts != self._hosts:
            watch.set_hosts(self._hosts)
        return watch

    def _list_remote_probes(self) -> list[Probe]:
        """The leader's own host is never silent."""
        probes = (probe for watch in self._watches.values() for probe in watch.probes.values())
        return [probe for probe in probes if probe.host != self._local_host]

    def _start_checks(self, watch: _Watch, is_background_due: bool) -> None:
        for probe in watch.list_asked_probes() if watch.batches else ():
            probe.is_requested |= probe.started_number < watch.batches[-1].number
        for probe in watch.probes.values():
            probe.is_requested |= is_background_due
            if probe.is_requested and not probe.is_running:
                probe.is_requested, probe.is_running = False, True
                probe.started_number = number = self._take_number()
                check = Check(probe.host, watch.dataset, watch.sources, number, bool(watch.batches))
                self._start_check(check, partial(self._receive_result, watch, probe, check))

    def _receive_result(
        self, watch: _Watch, probe: Probe, check: Check, result: CheckResult
    ) -> None:
        if not self._update_leadership() or watch is not self._get_watch(watch.dataset):
            return
        if result == "unreachable":
            probe.record_unreachable()
        else:
            probe.record_answer()
        probe.is_stalled = result == "stalled"
        if isinstance(result, SourceReport):
            probe.error = watch.holders.record_result(result)
            probe.report_number = self._take_number()
            if not probe.error:
                probe.checked_number, probe.checked_result = check.number, result
        elif result != "running":
            probe.error = _ERRORS[result]
        elif probe.error in _ERRORS.values():  # A read error stays until the next report.
            probe.error = ""
        if result in ("running", "stalled"):
            return self._start_check(check, partial(self._receive_result, watch, probe, check))
        probe.ended_number, probe.is_running = check.number, False
        if probe.error and watch.batches:
            retry_ms = self._now_ms + RETRY_INTERVAL_MS
            self._background_deadline_ms = min(self._background_deadline_ms, retry_ms)

    def _share_results(self, watch: _Watch) -> None:
        """On shared storage, a later check tells what an unavailable host would find."""
        for target in map(watch.get_probe, watch.holders.reports):
            for probe in watch.probes.values() if target.is_silent() or target.is_stalled else ():
                if probe.checked_result and probe.checked_number > target.report_number:
                    target.report_number = probe.checked_number
                    watch.holders.share_result(probe.checked_result, target.host)

    def _propose_reports(self, watch: _Watch) -> None:
        for host, report in watch.holders.reports.items():
            if report is not watch.logged_reports.get(host):
                watch.logged_reports[host] = report
                fields = (self._replica.get_time_ms(), watch.dataset, watch.source_version, host)
                is_drifted = host in watch.holders.drifted_hosts
                self._replica.propose(RecordSourceCheck(*fields, is_drifted, (), report))

    def _decide_batches(self, watch: _Watch) -> None:
        while watch.batches:
            batch = watch.batches[0]
            batch.is_drifted = self._find_drift(watch, batch.number)
            if batch.is_drifted is None:
                return
            if not batch.is_drifted:
                self._record_skips(watch, batch.number)
            self._release_jobs(watch.batches.popleft())

    def _find_drift(self, watch: _Watch, number: int) -> bool | None:
        """Return `None` unless the checks that began after batch `number` suffice."""
        checked_hosts = watch.list_checked_hosts(number)
        unchecked = [probe for probe in watch.list_asked_probes() if probe.checked_number < number]
        if drifted_hosts := watch.holders.drifted_hosts:
            may_find_restored_files = drifted_hosts.isdisjoint(checked_hosts) and any(
                probe.ended_number < number and not (probe.is_stalled or probe.is_down(number))
                for probe in unchecked
            )
            return None if may_find_restored_files else True
        if all(self._can_skip_host(watch, probe, number, checked_hosts) for probe in unchecked):
            return False
        return None

    def _can_skip_host(
        self, watch: _Watch, probe: Probe, number: int, checked_hosts: Collection[str]
    ) -> bool:
        if watch.holders.has_substitute(probe.host, checked_hosts):
            return probe.is_silent(number)
        return probe.is_down(number) and self._can_use_store(watch.dataset)

    def _can_use_store(self, name: str) -> bool:
        policy = self._replica.machine.state.datasets[name].policy
        return not policy.requires_source and self._copies.is_current_store_intact(name)

    def _will_skip_host(self, watch: _Watch, probe: Probe) -> bool:
        """Predict `_can_skip_host` for the next batch, once the timeouts have passed."""
        hosts = [it.host for it in watch.probes.values() if not (it.error or it.is_silent())]
        return probe.is_silent() and (
            watch.holders.has_substitute(probe.host, hosts) or self._can_use_store(watch.dataset)
        )

    def _list_blocking_probes(self, watch: _Watch) -> list[Probe]:
        probes = watch.list_asked_probes()
        return [probe for probe in probes if probe.error and not self._will_skip_host(watch, probe)]

    def _record_skips(self, watch: _Watch, number: int) -> None:
        for host in watch.holders.list_unchecked_hosts(watch.list_checked_hosts(number)):
            if host not in watch.skip_times_ms:
                self._propose_skip(watch, host, True)
            watch.skip_times_ms[host] = self._now_ms

    def _end_skips(self, watch: _Watch) -> None:
        for host, time_ms in list(watch.skip_times_ms.items()):
            is_recent = self._now_ms - time_ms < SKIP_END_DELAY_MS
            if not (is_recent or self._will_skip_host(watch, watch.get_probe(host))):
                del watch.skip_times_ms[host]
                self._propose_skip(watch, host, False)

    def _propose_skip(self, watch: _Watch, host: str, is_skipped: bool) -> None:
        fields = (self._replica.get_time_ms(), watch.dataset, watch.source_version, host)
        self._replica.propose(RecordSourceSkip(*fields, is_skipped))

    def _release_jobs(self, batch: _Batch) -> None:
        if batch.is_drifted is not None:
            jobs, batch.finished_jobs = batch.finished_jobs, []
            for job, values in jobs:
                # The ledger's drift could end, by an earlier check, before the vote is logged.
                self._replica.finish_job(job, "drifted" if batch.is_drifted else values)
