"""One benchmark run: the interface that scenarios use, and the record that the checks read."""

import hashlib
from argparse import Namespace
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any

import zstandard

from benchmarks.build import State
from benchmarks.deployment import Deployment
from benchmarks.driver import PUBLISHED, Call, DriverOptions, Event, Outcome, run_calls
from benchmarks.report import Report, get_percentile, log, summarize_outcomes
from benchmarks.traffic import SHAPE_PERCENTAGES, Request, Traffic, sample_arrival_times
from benchmarks.usage import read_cpu_seconds
from benchmarks.workers import CORE_COUNT
from stickystats.protocol.totals import extract_totals

# After these errors a request has certainly cost nothing, which the ledger check verifies.
_FINAL_ERRORS = {"rate_limited", "budget_exceeded", "quota_exceeded", "data_drift", "site_policy"}
_SETTLE_TIMEOUT_S = 600
_MAX_WORKER_COUNT = 8
_REQUESTS_PER_S_PER_WORKER = 600
_DOCUMENTS_PER_S_PER_WORKER = 100  # A kept document costs new memory, and 1 in 100 is megabytes.


@dataclass(frozen=True)
class Release:
    request: Request
    frame: bytes  # As in `Outcome`.
    digest: bytes
    url_index: int

    @property
    def document(self) -> bytes:
        return zstandard.decompress(self.frame)


@dataclass(frozen=True)
class Load:
    """The parallel requests, due times and outcomes of one timed phase."""

    requests: Sequence[Request]
    due_times_s: Sequence[float]
    outcomes: Sequence[Outcome]
    cpu_seconds: Counter[str]

    def get_goodput_per_s(self) -> float:
        """Return published releases per second, from the start until the last one finished."""
        finish_times_s = [
            due_s + outcome.elapsed_s
            for due_s, outcome in zip(self.due_times_s, self.outcomes, strict=True)
            if outcome.status == PUBLISHED
        ]
        return len(finish_times_s) / max(finish_times_s, default=1)

    def get_last_finish_s(self) -> float:
        """Return the offset at which the last release was published; infinite after an error."""
        pairs = zip(self.due_times_s, self.outcomes, strict=True)
        return max(due_s + outcome.latency_s for due_s, outcome in pairs)

    def get_cpu_fields(self) -> dict[str, float]:
        """Return CPU time per request by role. It includes what the replicas use while idle."""
        return {
            f"{role}_cpu_ms": 1000 * seconds / len(self.requests)
            for role, seconds in self.cpu_seconds.items()
        }

    def summarize(self, shape: str | None = None) -> dict[str, Any]:
        pairs = zip(self.requests, self.outcomes, strict=True)
        outcomes = [outcome for request, outcome in pairs if shape in (None, request.shape)]
        fields = summarize_outcomes(outcomes)
        if shape is None:
            lags_s = [outcome.send_lag_s for outcome in outcomes]
            fields["send_lag99_ms"] = 1000 * get_percentile(lags_s, 99)
        return fields


class Session:
    def __init__(self, deployment: Deployment, options: Namespace, state: State) -> None:
        self.deployment = deployment
        self.options = options
        self.state = state
        self.traffic = Traffic(options.seed, options.analysts, state.used_cohorts)
        self.report = Report()
        self.loads: dict[str, Load] = {}
        self.releases: list[Release] = []
        self.first_repeatable_index = 0  # Earlier releases used a superseded snapshot.
        self.failures: list[str] = []
        self.urls = deployment.client_config["urls"]
        self._nodes = deployment.get_local_nodes() if deployment.is_local else []

    def generate_requests(self, count: int) -> list[Request]:
        return self.traffic.generate_requests(max(count, 1), self.options.shapes)

    def sample_arrival_times(self, rate_per_s: float, count: int) -> list[float]:
        return sample_arrival_times(self.traffic.random, rate_per_s, count)

    def run_poisson_load(
        self,
        name: str,
        rate_per_s: float,
        duration_s: float,
        events: Sequence[Event] = (),
        **driver_options: Any,
    ) -> Load:
        requests = self.generate_requests(round(rate_per_s * duration_s))
        due_times_s = self.sample_arrival_times(rate_per_s, len(requests))
        return self.run_load(name, requests, due_times_s, events, **driver_options)

    def run_load(
        self,
        name: str,
        requests: Sequence[Request],
        due_times_s: Sequence[float],
        events: Sequence[Event] = (),
        **driver_options: Any,
    ) -> Load:
        """Time first-time `requests`, and record their documents for the checks."""
        self.state.used_cohorts = list(self.traffic.used_cohorts)
        self.state.save(self.options.directory)
        load = self.time_requests(name, requests, due_times_s, events, **driver_options)
        calls = self._create_calls(requests, due_times_s)
        outcomes = list(load.outcomes)
        if driver_options.get("uses_totals_view"):
            self._replace_totals_views(calls, outcomes)
        # An untimed retry completes a request that may have been admitted. Thus every charge has
        # a document, and no backlog remains for the next phase.
        open_indexes = [
            index
            for index, outcome in enumerate(outcomes)
            if outcome.status not in {PUBLISHED, *_FINAL_ERRORS}
        ]
        if open_indexes:
            example = outcomes[open_indexes[0]]
            log(f"{name}: retrying {len(open_indexes)}, such as {example.status} {example.detail}")
            retried = self.run_untimed_calls([calls[index] for index in open_indexes], True)
            for index, outcome in zip(open_indexes, retried, strict=True):
                outcomes[index] = outcome
        for request, call, outcome in zip(requests, calls, outcomes, strict=True):
            if outcome.status == PUBLISHED:
                release = Release(request, outcome.frame, outcome.digest, call.url_index)
                self.releases.append(release)
            elif outcome.status != "rate_limited":
                self.failures.append(f"{name} {request.shape}: {outcome.status} {outcome.detail}")
        return load

    def _replace_totals_views(self, calls: Sequence[Call], outcomes: list[Outcome]) -> None:
        """Read the full document of each published outcome, and check the view against it."""
        indexes = [index for index, outcome in enumerate(outcomes) if outcome.status == PUBLISHED]
        full_outcomes = self.run_untimed_calls([calls[index] for index in indexes], True)
        for index, outcome in zip(indexes, full_outcomes, strict=True):
            view_digest, outcomes[index] = outcomes[index].digest, outcome
            if outcome.status != PUBLISHED:
                continue
            if hashlib.sha256(extract_totals(outcome.document)).digest() != view_digest:
                body = calls[index].body[:300]
                self.failures.append(f"the totals view differs from the document of {body!r}")

    def time_requests(
        self,
        name: str,
        requests: Sequence[Request],
        due_times_s: Sequence[float],
        events: Sequence[Event] = (),
        **driver_options: Any,
    ) -> Load:
        """Time `requests`. The caller is responsible for checking their outcomes."""
        log(f"{name}: {len(requests)} requests over {due_times_s[-1]:.0f} s")
        rate_per_s = len(requests) / max(due_times_s[-1], 5)
        keeps_documents = driver_options.get("keep_documents", True)
        worker_rate = _DOCUMENTS_PER_S_PER_WORKER if keeps_documents else _REQUESTS_PER_S_PER_WORKER
        worker_count = 2 + int(rate_per_s / worker_rate)
        options = DriverOptions(
            self.urls,
            self.deployment.ca_file,
            self.options.timeout_seconds,
            min(worker_count, max(min(CORE_COUNT // 2, _MAX_WORKER_COUNT), 1)),
            **driver_options,
        )
        initial_cpu_seconds = read_cpu_seconds(self._nodes)
        outcomes = run_calls(self._create_calls(requests, due_times_s), options, events)
        cpu_seconds = read_cpu_seconds(self._nodes) - initial_cpu_seconds
        if events and self._nodes:
            self._nodes = self.deployment.get_local_nodes()
        self.loads[name] = Load(requests, due_times_s, outcomes, cpu_seconds)
        return self.loads[name]

    def run_untimed_calls(self, calls: Sequence[Call], keep_documents: bool) -> list[Outcome]:
        """Send `calls` as the administrator, who has no rate limit."""
        token = self.deployment.client_config["token"]
        options = DriverOptions(
            self.urls,
            self.deployment.ca_file,
            _SETTLE_TIMEOUT_S,
            worker_count=1 + min(len(calls) // 1000, CORE_COUNT // 2),
            max_in_flight=32,
            keep_documents=keep_documents,
        )
        return run_calls([replace(call, due_s=0, token=token) for call in calls], options)

    def report_shapes(self, name: str, load: Load) -> None:
        for shape in SHAPE_PERCENTAGES:
            if (fields := load.summarize(shape))["requests"]:
                self.report.add_line(f"{name}.{shape}", **fields)

    def _create_calls(
        self, requests: Sequence[Request], due_times_s: Sequence[float]
    ) -> list[Call]:
        tokens = self.state.analyst_tokens
        return [
            Call(due_s, index % len(self.urls), tokens[request.analyst_index], request.body)
            for index, (request, due_s) in enumerate(zip(requests, due_times_s, strict=True))
        ]
