"""A site's source files on simulated machines, and the check of each vote against them.

The check reads only the calls and answers of one replica, and what that replica proposes.
"""

from collections import defaultdict
from dataclasses import dataclass, field
from math import inf

from stickystats.protocol.source_file import SourceState
from stickystats.protocol.source_report import SourceReport
from stickystats.site.state.commands import CreateDataset, UpdatePolicy
from tests.simulation.fixtures import DATASET
from tests.simulation.model.site import Change
from tests.simulation.scheduler import require

# As docs/drift.md states them, less the rounding error of a simulated clock.
SILENCE_TIMEOUT_MS, DOWN_TIMEOUT_MS = 149.999, 999.999
MAX_EDIT_DURATION_MS = 1500
EXPORT_FAULTS = (SourceState.CHANGED, SourceState.CHANGED, SourceState.UNREADABLE, "stalled")


class Exports:
    """Every node reads one shared copy, unless the profile hides the sources or separates them."""

    def __init__(self, group):
        self._group, self._world = group, group.world
        profile, random = self._world.profile, self._world.random
        self.is_separate = profile.has_separate_exports
        self.holders = [node.name for node in group.nodes[: 1 if profile.hides_sources else None]]
        # The model expects a refusal whenever such a source is changed.
        self.requires_source = profile.hides_sources
        self.faults = {}  # By holder of a separate export.
        if self.is_separate:
            self.holders = [node.name for node in group.nodes[: random.choice([1, 1, 2, 3])]]
            self.requires_source = random.random() < 0.25

    def list_policy_commands(self, commands):
        """Return what must follow `commands`, which may create datasets."""
        names = [item.roster.dataset for item in commands if isinstance(item, CreateDataset)]
        return tuple(UpdatePolicy(it, requires_source=True) for it in names if self.requires_source)

    def read_report(self, host, check):
        sources = check.sources
        if host not in self.holders:
            return SourceReport(host, bytes([SourceState.ABSENT] * len(sources)))
        if self.is_separate:
            state = self.faults.get(host, SourceState.UNCHANGED)
            if state == "stalled" or self._world.random.random() < 0.2:
                return state if state == "stalled" else "running"
            return SourceReport(host, bytes([state] * len(sources)), host.encode())
        changed_paths = self._group.changed_sources if check.dataset == DATASET else ()
        states = bytes(SourceState(source.path in changed_paths) for source in sources)
        return SourceReport(host, states, b"shared")

    def edit_export(self):
        """Change or damage one copy temporarily. From then on, the model accepts either vote."""
        world, random = self._world, self._world.random
        world.models[DATASET].sites[self._group.name].is_drifted.changes.append(Change(True, 0))
        # A site waits for a failing host only if it has seen the files there.
        if hosts := list(filter(self._has_reported, self.holders)):
            self.faults[random.choice(hosts)] = random.choice(EXPORT_FAULTS)
        yield random.uniform(0, MAX_EDIT_DURATION_MS)
        self.faults.clear()

    def _has_reported(self, host):
        leader = self._group.get_leader()
        dataset = leader and leader.application.machine.state.datasets.get(DATASET)
        return dataset and host in dataset.source_reports


@dataclass
class _Host:
    """What one leader has seen of one host, for one binding of sources."""

    is_known: bool = False  # It has reported.
    is_drifted: list = field(default_factory=list)  # Of (time, value), like the next.
    is_logged_as_skipped: list = field(default_factory=list)
    intact_call_ms: float = -inf  # The start of the latest call that found its files intact.
    failed_call_ms: float = -inf
    silences_ms: list = field(default_factory=list)  # [first call without an answer, answer]


def _list_values_since(changes, start_ms):
    earlier = [value for time_ms, value in changes if time_ms < start_ms]
    return earlier[-1:] + [value for time_ms, value in changes if time_ms >= start_ms]


class VoteChecker:
    """Lives for one boot of `node`. Times are on that node's monotonic clock."""

    def __init__(self, node, services):
        self._node, self._services, self._exports = node, services, node.group.exports
        self._counters = node.group.world.counters
        self._bindings = defaultdict(dict)  # By term and dataset, source version, and host.
        self._jobs = {}  # The start time of each, and whether its dataset had sources.

    def record_call(self, check):
        """Return the function that records the call's result."""
        host = self._get_hosts(check.dataset)[check.host]
        start_ms = self._node.get_monotonic_ms()
        if not host.silences_ms or host.silences_ms[-1][1] < inf:
            host.silences_ms.append([start_ms, inf])

        def record_result(result):
            now_ms = self._node.get_monotonic_ms()
            if result == "unreachable":
                host.failed_call_ms = start_ms
                return
            host.silences_ms[-1][1] = now_ms
            if isinstance(result, SourceReport) and SourceState.UNREADABLE not in result.states:
                host.is_known = True
                host.is_drifted.append((now_ms, SourceState.CHANGED in result.states))
                if SourceState.CHANGED not in result.states:
                    host.intact_call_ms = start_ms

        return record_result

    def record_skip(self, entry):
        self._counters[f"source skip {'started' if entry.is_skipped else 'ended'}"] += 1
        changes = self._get_hosts(entry.dataset)[entry.host].is_logged_as_skipped
        changes.append((self._node.get_monotonic_ms(), entry.is_skipped))

    def begin_job(self, job):
        if job.needs_source_check:
            self._jobs[job] = (self._node.get_monotonic_ms(), self._has_sources(job))

    def check_vote(self, job, values):
        start_ms, had_sources = self._jobs.pop(job, (0, False))
        if not (had_sources and self._has_sources(job)):
            return
        bindings = self._bindings[self._services.leader_term, job.entry.dataset].values()
        context = f"P5: {self._node.name} decided attempt {job.entry.attempt}"
        if values != "drifted":
            problems = [self._find_problem(hosts, start_ms) for hosts in bindings]
            require(None in problems, f"{context}, although {problems}")
        elif self._exports.is_separate:
            hosts = (host for binding in bindings for host in binding.values())
            is_drifted = any(any(_list_values_since(it.is_drifted, start_ms)) for it in hosts)
            require(is_drifted, f"{context} as drifted, although no host reported a change")

    def _find_problem(self, hosts, start_ms):
        exports, now_ms = self._exports, self._node.get_monotonic_ms()
        skipped = [name for name in exports.holders if hosts[name].intact_call_ms < start_ms]
        has_checked_export = len(skipped) < len(exports.holders)
        for name in skipped:
            host = hosts[name]
            silence_ms = max(
                (min(end, now_ms) - start for start, end in host.silences_ms if end >= start_ms),
                default=0,
            )
            is_silent = host.failed_call_ms >= start_ms or silence_ms >= SILENCE_TIMEOUT_MS
            if name == self._node.name or not is_silent:
                return f"{name} answers, and has not found its files intact"
            if not has_checked_export and exports.requires_source:
                return "the policy requires a check"
            if not has_checked_export and silence_ms < DOWN_TIMEOUT_MS:
                return f"{name} was silent for only {silence_ms} ms"
            if has_checked_export and not exports.is_separate:
                continue  # Another host has read the same copy.
            if all(_list_values_since(host.is_drifted, start_ms)):
                return f"{name} last reported a change"
            if host.is_known and not any(_list_values_since(host.is_logged_as_skipped, start_ms)):
                return f"the skip of {name} is not logged"
        if skipped:
            self._counters[f"source replaced by {'export' if has_checked_export else 'store'}"] += 1
        return None

    def _has_sources(self, job):
        return bool(self._services.machine.state.datasets[job.entry.dataset].sources)

    def _get_hosts(self, name):
        dataset = self._services.machine.state.datasets[name]
        hosts = {
            node.name: _Host(
                node.name in dataset.source_reports,
                [(-inf, node.name in dataset.drifted_hosts)],
                [(-inf, node.name in dataset.skipped_hosts)],
            )
            for node in self._node.group.nodes
        }
        bindings = self._bindings[self._services.leader_term, name]
        return bindings.setdefault(dataset.source_version, hosts)
