"""Drift confirmation, without I/O: a vote waits until a holder of the sources has checked them.

Only the leader runs it. The prepares that arrive between two flushes form a batch. While their
scans run, the leader asks each host that reads the sources for a check that begins after the batch
arrived. It proposes any news before it lets the batch vote, and the ledger refuses a prepare while
a host is drifted. A leader's proposals apply in order, so no report can overtake a newer one.

A yes vote needs a complete check of every holder's files, by that host or by another that holds
them too. Without one, the batch waits. A host stays a holder after a deletion, since other rows can
appear at the same path. A host whose check is not needed is awaited while prompt:

    awaited   -> suspended   a check is late and the group's probes find the host's replicas slow,
                             or its late checks add up to MAX_DELAY_MS, as on a slow file system
    suspended -> awaited     its checks have been prompt for about 0.1 s

A suspended host is still asked, and its results still count when they arrive.
"""

import math
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import partial
from typing import Literal, NamedTuple, Protocol

from stickystats.protocol.source_file import SourceFile
from stickystats.protocol.source_report import SourceReport
from stickystats.site.commit.jobs import DrawJob, DrawValues
from stickystats.site.commit.sources.source_holders import SourceHolders
from stickystats.site.state.commands import RecordSourceCheck
from stickystats.site.state.machine import SiteMachine

BACKGROUND_INTERVAL_MS = 1000.0
RETRY_INTERVAL_MS = 200.0  # After a failed check, while a batch waits.
# A check is late once it has taken this long, plus the time for each source.
PROMPT_CHECK_MS = 40.0
CHECK_MS_PER_SOURCE = 0.1
MAX_DELAY_MS = 240.0
RESUMPTION_DELAY_MS = 0.9 * MAX_DELAY_MS
DELAY_DECAY_RATE = 0.2  # A host that is late for less than this share of the time stays awaited.


class Check(NamedTuple):
    host: str
    dataset: str
    sources: tuple[SourceFile, ...]
    number: int  # Repeating a check with its number polls it, and does not start it again.
    is_for_vote: bool  # Otherwise it may trust timestamps on every file system.


# A check continues after "hashing", which is about a file that was written, after "rehashing",
# which is the routine hash on a file system with unreliable timestamps, and after "pending".
CheckProgress = SourceReport | Literal["hashing", "rehashing", "pending"]
CheckResult = CheckProgress | Literal["unreachable"]
# The callback must run later and exactly once.
StartCheck = Callable[[Check, Callable[[CheckResult], None]], None]


class Replica(Protocol):
    @property
    def machine(self) -> SiteMachine: ...

    @property
    def leader_term(self) -> int | None:
        """The term in which this replica leads, or `None` if it does not lead."""

    def get_time_ms(self) -> int: ...

    def is_replica_slow(self, name: str) -> bool: ...

    def request_probes(self) -> None: ...

    def propose(self, entry: RecordSourceCheck) -> None: ...

    def finish_job(self, job: DrawJob, values: DrawValues) -> None: ...


@dataclass(slots=True)
class _Batch:
    number: int = 0  # Batches, checks and results are numbered in one ascending sequence.
    is_drifted: bool | None = None  # `None` until the checks suffice.
    finished_jobs: list[tuple[DrawJob, DrawValues]] = field(default_factory=list)


@dataclass(slots=True)
class _Probe:
    """The checks of one `source_version` on one host. At most one is in progress."""

    host: str
    delay_ms: float = 0.0  # The sum of recent lateness.
    is_suspended: bool = False
    is_requested: bool = True
    is_available: bool = True  # Its latest result was neither "unreachable" nor "pending".
    is_reachable: bool = True
    remaining_ms: float | None = None  # Until the check in progress is late.
    error: str = ""  # Why its latest check is incomplete.
    answered_number: int = 0  # Of the latest check that ended, or is "pending".
    checked_number: int = 0  # Of the latest complete check.
    checked_result: SourceReport | None = None
    report_number: int = 0  # Of the arrival of the latest report.


@dataclass(slots=True)
class _Watch:
    """The checks of one dataset's current sources."""

    dataset: str
    source_version: int
    sources: tuple[SourceFile, ...]
    hosts: dict[str, str]  # By replica.
    holders: SourceHolders
    probes: list[_Probe]
    batches: deque[_Batch]  # Those that wait for checks, oldest first.

    def set_hosts(self, hosts: Mapping[str, str]) -> None:
        """Keep the reports, some of which may be proposed and not applied yet."""
        self.hosts, probes = dict(hosts), {probe.host: probe for probe in self.probes}
        distinct_hosts = list(dict.fromkeys(hosts.values())) if self.sources else []
        self.probes = [probes.get(host) or _Probe(host) for host in distinct_hosts]
        self.holders.set_hosts(distinct_hosts)

    def needs_host(self, host: str) -> bool:
        """Return False if the other hosts' checks already suffice for the oldest batch."""
        number = self.batches[0].number if self.batches else math.inf
        checked_hosts = [probe.host for probe in self.probes if probe.checked_number > number]
        return host in self.holders.list_required_hosts(checked_hosts)

    def list_asked_probes(self) -> list[_Probe]:
        """The other hosts have no source file, and check only in the background."""
        readers, reports = self.holders.readers, self.holders.reports
        return [
            probe
            for probe in self.probes
            if probe.host in readers
            or probe.host in self.holders.drifted_hosts
            or probe.host not in reports
            or not readers
        ]


class DriftConfirmation:
    """Call `tick` before each group of inputs and at the deadline, and `flush` afterwards."""

    def __init__(
        self, replica: Replica, name: str, hosts: Mapping[str, str], start_check: StartCheck
    ) -> None:
        """`hosts` has the host of every replica, including `name`. A peer's changes if it moves."""
        self._replica = replica
        self._hosts = hosts
        self._local_host = hosts[name]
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

    def list_suspended_hosts(self, name: str) -> list[str]:
        """Return the slow hosts that read the sources of dataset `name`."""
        probes = self._watches[name].list_asked_probes() if name in self._watches else ()
        return [probe.host for probe in probes if probe.is_suspended]

    def is_source_unavailable(self, name: str) -> bool:
        """Return whether the votes on dataset `name` need a host whose latest check failed."""
        if (watch := self._watches.get(name)) is None:
            return False
        hosts = [probe.host for probe in watch.probes if not probe.error]
        return bool(watch.holders.list_required_hosts(hosts))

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
        errors = {probe.host: probe.error for probe in watch.probes}
        list_required_hosts = watch.holders.list_required_hosts
        for host in list_required_hosts([host for host in errors if not errors[host]]):
            yield (
                f"releases wait until host {host} has checked {subject}: "
                f"{errors.get(host, 'it has no replica')}; if the files or the host are gone "
                "for good, run `site unwatch`"
            )
        prompt_hosts = [it.host for it in watch.probes if not (it.error or it.is_suspended)]
        skipped_hosts = watch.holders.readers.keys() - list_required_hosts(prompt_hosts)
        for probe in watch.probes:
            has_problem = probe.is_reachable and (probe.is_suspended or probe.error)
            if has_problem and probe.host in skipped_hosts:
                yield (
                    f"releases do not wait for host {probe.host} to check {subject}: "
                    f"{probe.error or 'it checks them too slowly'}"
                )

    def tick(self, now_ms: float) -> None:
        elapsed_ms, self._now_ms = now_ms - self._now_ms, now_ms
        self._update_leadership()
        # Time past the deadline is this process's own pause, which must not suspend a host.
        step_ms = min(elapsed_ms, PROMPT_CHECK_MS)
        for watch, probe in self._list_timed_probes():
            probe.delay_ms = max(0.0, probe.delay_ms - elapsed_ms * DELAY_DECAY_RATE)
            if probe.remaining_ms is not None:
                probe.remaining_ms -= step_ms
                if probe.remaining_ms <= 0:
                    self._add_delay(watch, probe, min(step_ms, -probe.remaining_ms))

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
                for probe in watch.list_asked_probes():
                    probe.is_requested = True
            for probe in watch.probes:
                probe.is_requested |= is_background_due
                if probe.is_requested and probe.remaining_ms is None:
                    probe.is_requested, number = False, self._take_number()
                    check = Check(
                        probe.host, watch.dataset, watch.sources, number, bool(watch.batches)
                    )
                    self._poll_check(watch, probe, check)
            self._decide_batches(watch)

    def get_deadline_ms(self) -> float:
        for _, probe in self._list_timed_probes():
            if probe.remaining_ms is not None:
                if 0 < probe.remaining_ms < PROMPT_CHECK_MS:
                    return self._now_ms + math.ceil(probe.remaining_ms)
                return self._now_ms + PROMPT_CHECK_MS
        return self._background_deadline_ms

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
            watch = self._watches[name] = _Watch(
                name,
                dataset.source_version,
                dataset.sources,
                {},
                SourceHolders(dataset, list(self._hosts.values()) if dataset.sources else []),
                [],
                watch.batches if watch else deque(),
            )
        if watch.hosts != self._hosts:
            watch.set_hosts(self._hosts)
        return watch

    def _list_timed_probes(self) -> list[tuple[_Watch, _Probe]]:
        """A group's only host can never be skipped, so its checks need no timer."""
        watches = [watch for watch in self._watches.values() if len(watch.probes) > 1]
        return [(watch, probe) for watch in watches for probe in watch.probes]

    def _poll_check(self, watch: _Watch, probe: _Probe, check: Check) -> None:
        probe.remaining_ms = PROMPT_CHECK_MS + CHECK_MS_PER_SOURCE * len(watch.sources)
        self._start_check(check, partial(self._receive_result, watch, probe, check))

    def _is_host_slow(self, host: str) -> bool:
        names = [name for name in self._hosts if self._hosts[name] == host]
        return host != self._local_host and all(map(self._replica.is_replica_slow, names))

    def _add_delay(self, watch: _Watch, probe: _Probe, delay_ms: float) -> None:
        if self._is_host_slow(probe.host):
            delay_ms = MAX_DELAY_MS
        elif watch.batches and not probe.is_suspended and probe.host != self._local_host:
            self._replica.request_probes()
        probe.delay_ms = min(probe.delay_ms + delay_ms, MAX_DELAY_MS)
        probe.is_suspended |= probe.delay_ms == MAX_DELAY_MS

    def _receive_result(
        self, watch: _Watch, probe: _Probe, check: Check, result: CheckResult
    ) -> None:
        if not self._update_leadership() or watch is not self._get_watch(watch.dataset):
            return
        assert probe.remaining_ms is not None
        if result == "rehashing" and (probe.is_suspended or not watch.needs_host(probe.host)):
            # `remaining_ms` keeps running, so a host that reads slower than another is suspended.
            return self._start_check(check, partial(self._receive_result, watch, probe, check))
        is_late, probe.remaining_ms = probe.remaining_ms < 0, None
        probe.is_suspended &= is_late or probe.delay_ms > RESUMPTION_DELAY_MS
        probe.is_available = result not in ("unreachable", "pending")
        probe.is_reachable = result != "unreachable"
        if result in ("hashing", "rehashing"):
            return self._poll_check(watch, probe, check)
        probe.answered_number, previous_reports = check.number, dict(watch.holders.reports)
        if isinstance(result, SourceReport):
            probe.error, probe.report_number = (
                watch.holders.record_result(result),
                self._take_number(),
            )
            if not probe.error:
                probe.checked_number, probe.checked_result = check.number, result
        elif result == "pending":
            probe.error, probe.is_suspended = "its file system is slow or hangs", True
            self._poll_check(watch, probe, check)
        else:
            probe.error = "no replica there answers"
        self._share_results(watch)
        for host, report in watch.holders.reports.items():
            if report is not previous_reports.get(host):
                location = (watch.dataset, watch.source_version, host)
                time_ms, is_drifted = (
                    self._replica.get_time_ms(),
                    host in watch.holders.drifted_hosts,
                )
                self._replica.propose(RecordSourceCheck(time_ms, *location, is_drifted, (), report))
        # Only more checks can end a suspension, or the wait for a host that failed.
        if probe.is_suspended or (probe.error and watch.batches):
            next_check_ms = self._now_ms + (RETRY_INTERVAL_MS if probe.error else PROMPT_CHECK_MS)
            self._background_deadline_ms = min(self._background_deadline_ms, next_check_ms)

    def _share_results(self, watch: _Watch) -> None:
        """On shared storage, a later check tells what an unavailable host would find."""
        probes = {probe.host: probe for probe in watch.probes}
        for host in watch.holders.reports:
            target = probes.get(host) or _Probe(host, is_available=False)
            for probe in () if target.is_available else watch.probes:
                if probe.checked_result and probe.checked_number > target.report_number:
                    target.report_number = probe.checked_number
                    watch.holders.share_result(probe.checked_result, host)

    def _decide_batches(self, watch: _Watch) -> None:
        while watch.batches:
            batch = watch.batches[0]
            batch.is_drifted = self._find_drift(watch, batch.number)
            if batch.is_drifted is None:
                return
            self._release_jobs(watch.batches.popleft())

    def _find_drift(self, watch: _Watch, number: int) -> bool | None:
        """Return `None` unless the checks that began after batch `number` suffice."""
        pending = [probe for probe in watch.list_asked_probes() if probe.answered_number < number]
        if not all(probe.is_suspended for probe in pending):
            return None
        checked_hosts = [probe.host for probe in watch.probes if probe.checked_number > number]
        if not (drifted_hosts := watch.holders.drifted_hosts):
            return None if watch.holders.list_required_hosts(checked_hosts) else False
        if drifted_hosts.isdisjoint(checked_hosts) and any(it.is_available for it in pending):
            return None  # That check may find the files restored.
        return True

    def _release_jobs(self, batch: _Batch) -> None:
        if batch.is_drifted is not None:
            jobs, batch.finished_jobs = batch.finished_jobs, []
            for job, values in jobs:
                # The ledger's drift could end, by an earlier check, before the vote is logged.
                self._replica.finish_job(job, "drifted" if batch.is_drifted else values)
