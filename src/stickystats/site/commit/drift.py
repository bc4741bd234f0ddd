"""Drift confirmation, without I/O: a vote waits until the hosts of the sources have checked them.

Only the leader runs it. The prepares that arrive between two flushes form a batch. While their
scans run, the leader asks each host that reads the sources for a check that begins after the batch
arrived. It proposes any news before it lets the batch vote, and the ledger refuses a prepare while
a host is drifted. A leader's proposals apply in order, so no report can overtake a newer one.

Another host's checks are awaited only while they are prompt:

    awaited   -> suspended   a check is late and the group's probes find the host's replicas slow,
                             or its late checks add up to MAX_DELAY_MS, as on a slow file system
    suspended -> awaited     its checks have been prompt for about 0.1 s

A suspended host is still asked, and its results still count when they arrive.
"""

import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import partial
from typing import Literal, Protocol

from stickystats.protocol.source_file import SourceFile, SourceState
from stickystats.site.commit.jobs import DrawJob, DrawValues
from stickystats.site.state.commands import RecordSourceCheck
from stickystats.site.state.machine import SiteMachine
from stickystats.site.state.model import Dataset

BACKGROUND_INTERVAL_MS = 1000.0
# A check is late once it has taken this long, plus the time for each source.
PROMPT_CHECK_MS = 40.0
CHECK_MS_PER_SOURCE = 0.1
MAX_DELAY_MS = 240.0
RESUMPTION_DELAY_MS = 0.9 * MAX_DELAY_MS
DELAY_DECAY_RATE = 0.2  # A host that is late for less than this share of the time stays awaited.

# One `SourceState` per source; `None` if a file was written and its digest is not known yet.
CheckResult = bytes | Literal["unreachable"] | None
# Arguments: host, dataset, sources, and the callback, which must run later and exactly once.
StartCheck = Callable[[str, str, tuple[SourceFile, ...], Callable[[CheckResult], None]], None]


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
    awaited_hosts: set[str] | None = None  # `None` until the flush.
    finished_jobs: list[tuple[DrawJob, DrawValues]] = field(default_factory=list)


@dataclass(slots=True)
class _Probe:
    """The checks of one dataset on one host. At most one is in progress."""

    dataset: str
    host: str
    delay_ms: float = 0.0  # The sum of recent lateness.
    is_suspended: bool = False
    is_requested: bool = False
    remaining_ms: float | None = None  # Until the check in progress is late.
    running_batches: list[_Batch] = field(default_factory=list)
    queued_batches: list[_Batch] = field(default_factory=list)  # They need the next check.
    checked_version: int = -1
    proposed_indexes: tuple[int, ...] | None = None  # For `checked_version`; maybe not applied.


class DriftConfirmation:
    """Call `tick` before each group of inputs and at the deadline, and `flush` afterwards."""

    def __init__(
        self, replica: Replica, name: str, hosts: Mapping[str, str], start_check: StartCheck
    ) -> None:
        """`hosts` has the host of every replica, including this one, which is `name`."""
        self._replica = replica
        self._hosts = hosts
        self._local_host = hosts[name]
        self._start_check = start_check
        self._term: int | None = None
        self._now_ms = self._background_deadline_ms = -math.inf
        self._probes: dict[str, list[_Probe]] = {}  # By dataset.
        self._open_batches: dict[str, _Batch] = {}  # By dataset.
        self._job_batches: dict[DrawJob, _Batch] = {}

    def begin_job(self, job: DrawJob) -> None:
        if job.is_delegated:  # The leader confirms its result, in a job of its own.
            return
        self._update_leadership()
        if (batch := self._open_batches.get(job.entry.dataset)) is None:
            batch = self._open_batches[job.entry.dataset] = _Batch()
        self._job_batches[job] = batch

    def finish_job(self, job: DrawJob, values: DrawValues) -> None:
        """Pass the result of a scan to the participant, once its batch is confirmed."""
        if job.is_delegated:
            return self._replica.finish_job(job, values)
        self._update_leadership()
        if (batch := self._job_batches.pop(job, None)) is not None:
            batch.finished_jobs.append((job, values))
            self._release_jobs(batch)

    def request_background_check(self) -> None:
        self._background_deadline_ms = -math.inf

    def list_suspended_hosts(self, name: str) -> list[str]:
        """Return the hosts that read the sources of dataset `name`, and that no vote waits for."""
        source_hosts = self._replica.machine.state.datasets[name].source_hosts
        probes = self._probes.get(name, ())
        return [probe.host for probe in probes if probe.is_suspended and probe.host in source_hosts]

    def tick(self, now_ms: float) -> None:
        elapsed_ms, self._now_ms = now_ms - self._now_ms, now_ms
        self._update_leadership()
        # Time past the deadline is this process's own pause, which must not suspend another host.
        step_ms = min(elapsed_ms, PROMPT_CHECK_MS)
        for probes in self._probes.values():
            for probe in probes:
                probe.delay_ms = max(0.0, probe.delay_ms - elapsed_ms * DELAY_DECAY_RATE)
                if probe.remaining_ms is not None and probe.host != self._local_host:
                    probe.remaining_ms -= step_ms
                    if probe.remaining_ms <= 0:
                        self._add_delay(probe, min(step_ms, -probe.remaining_ms))

    def flush(self) -> None:
        is_background_due = self._now_ms >= self._background_deadline_ms
        if is_background_due:
            self._background_deadline_ms = self._now_ms + BACKGROUND_INTERVAL_MS
        if not self._update_leadership():
            return
        for name, dataset in self._replica.machine.state.datasets.items():
            probes = self._get_probes(name)
            if (batch := self._open_batches.pop(name, None)) is not None:
                self._queue_batch(batch, dataset, probes)
            for probe in probes:
                probe.is_requested |= is_background_due and bool(dataset.sources)
                if probe.is_requested and probe.remaining_ms is None:
                    self._start_probe(probe, dataset)

    def get_deadline_ms(self) -> float:
        for probes in self._probes.values():
            for probe in probes:
                if probe.remaining_ms is not None and probe.host != self._local_host:
                    if 0 < probe.remaining_ms < PROMPT_CHECK_MS:
                        return self._now_ms + math.ceil(probe.remaining_ms)
                    return self._now_ms + PROMPT_CHECK_MS
        return self._background_deadline_ms

    def _update_leadership(self) -> bool:
        """Return whether this replica leads. The participant forgets its jobs with each term."""
        term = self._replica.leader_term
        if term != self._term:
            self._term = term
            self._probes, self._open_batches, self._job_batches = {}, {}, {}
        return term is not None

    def _get_probes(self, name: str) -> list[_Probe]:
        if name not in self._probes:
            hosts = dict.fromkeys(self._hosts.values())
            self._probes[name] = [_Probe(name, host) for host in hosts]
        return self._probes[name]

    def _queue_batch(self, batch: _Batch, dataset: Dataset, probes: list[_Probe]) -> None:
        batch.awaited_hosts = set()
        source_hosts = dataset.source_hosts or (self._local_host,)
        for probe in probes if dataset.sources else ():
            is_known_reader = probe.host in source_hosts or probe.proposed_indexes is not None
            # A host that has not answered for these sources may read them too.
            if is_known_reader or probe.checked_version != dataset.source_version:
                probe.is_requested = True
                if not probe.is_suspended:
                    probe.queued_batches.append(batch)
                    batch.awaited_hosts.add(probe.host)
        self._release_jobs(batch)

    def _start_probe(self, probe: _Probe, dataset: Dataset) -> None:
        probe.is_requested = False
        probe.remaining_ms = PROMPT_CHECK_MS + CHECK_MS_PER_SOURCE * len(dataset.sources)
        probe.running_batches, probe.queued_batches = probe.queued_batches, []
        callback = partial(self._receive_result, self._term, probe, dataset.source_version)
        self._start_check(probe.host, probe.dataset, dataset.sources, callback)

    def _is_host_slow(self, host: str) -> bool:
        names = [name for name in self._hosts if self._hosts[name] == host]
        return all(map(self._replica.is_replica_slow, names))

    def _add_delay(self, probe: _Probe, delay_ms: float) -> None:
        if self._is_host_slow(probe.host):
            delay_ms = MAX_DELAY_MS
        elif probe.running_batches or probe.queued_batches:
            self._replica.request_probes()
        probe.delay_ms = min(probe.delay_ms + delay_ms, MAX_DELAY_MS)
        if probe.delay_ms == MAX_DELAY_MS:
            probe.is_suspended = True
            batches = probe.running_batches + probe.queued_batches
            probe.running_batches, probe.queued_batches = [], []
            self._confirm_batches(batches, probe.host)

    def _receive_result(
        self, term: int | None, probe: _Probe, version: int, result: CheckResult
    ) -> None:
        if not self._update_leadership() or term != self._term:
            return
        assert probe.remaining_ms is not None
        dataset = self._replica.machine.state.datasets[probe.dataset]
        batches, probe.running_batches = probe.running_batches, []
        is_late, probe.remaining_ms = probe.remaining_ms < 0, None
        probe.is_suspended &= is_late or probe.delay_ms > RESUMPTION_DELAY_MS
        if probe.is_suspended:  # Only more checks can end the suspension.
            next_check_ms = self._now_ms + PROMPT_CHECK_MS
            self._background_deadline_ms = min(self._background_deadline_ms, next_check_ms)
        if result == "unreachable":
            self._confirm_batches(batches, probe.host)
        elif isinstance(result, bytes) and version == dataset.source_version:
            self._record_states(probe, dataset, result)
            self._confirm_batches(batches, probe.host)
        elif batches:
            probe.queued_batches[:0] = batches
            probe.is_requested = True

    def _record_states(self, probe: _Probe, dataset: Dataset, states: bytes) -> None:
        if probe.checked_version != dataset.source_version:
            probe.checked_version, probe.proposed_indexes = dataset.source_version, None
        previous = probe.proposed_indexes
        if previous is None:
            previous = dataset.source_hosts.get(probe.host)
            if not previous and probe.host in dataset.drifted_hosts:  # Recorded by version 0.3.0.
                previous = tuple(range(len(states)))
        # Deleting a changed file does not restore it.
        changed = set(previous or ())
        indexes = tuple(
            index
            for index, state in enumerate(states)
            if state == SourceState.CHANGED
            or (state == SourceState.UNREADABLE and index in changed)
        )
        if previous is None and not indexes and SourceState.UNCHANGED not in states:
            return
        if indexes != previous:
            probe.proposed_indexes = indexes
            location = (probe.dataset, dataset.source_version, probe.host)
            time_ms = self._replica.get_time_ms()
            self._replica.propose(RecordSourceCheck(time_ms, *location, bool(indexes), indexes))

    def _confirm_batches(self, batches: list[_Batch], host: str) -> None:
        for batch in batches:
            assert batch.awaited_hosts is not None
            batch.awaited_hosts.remove(host)
            self._release_jobs(batch)

    def _release_jobs(self, batch: _Batch) -> None:
        if batch.awaited_hosts is not None and not batch.awaited_hosts:
            jobs, batch.finished_jobs = batch.finished_jobs, []
            for job, values in jobs:
                self._replica.finish_job(job, values)
