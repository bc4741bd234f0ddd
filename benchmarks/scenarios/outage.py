"""Every replica of one site is down under peak load. Checks the promises that hold meanwhile."""

import json
import signal
from argparse import ArgumentParser
from decimal import Decimal
from functools import partial

from benchmarks.deployment import signal_processes
from benchmarks.driver import PUBLISHED, Call
from benchmarks.session import Session
from benchmarks.traffic import DATASET

MAX_DRAIN_S = 30
_CHECK_COUNT = 5
_SAMPLE_SIZE = 6
_SECONDS_AFTER_RETURN = 10


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("--outage-seconds", type=float, default=30, help="duration")


class _OutageChecks:
    def __init__(self, session: Session, down_site: str) -> None:
        self._session = session
        self._down_site = down_site
        self._other_sites = [name for name in session.deployment.get_sites() if name != down_site]
        self.saved_read_count = self.named_count = 0
        self.site_reservations: list[Decimal] = []

    def run_checks(self) -> None:
        self._check_saved_releases()
        self._check_pending_releases()
        self._check_reservations()

    def _check_saved_releases(self) -> None:
        session = self._session
        releases = session.releases[session.first_repeatable_index :][-_SAMPLE_SIZE:]
        calls = []
        for index, release in enumerate(releases):
            release_id = json.loads(release.document)["id"]
            calls += [
                Call(0, index, "", release.request.body),
                Call(0, index, "", None, release_id),
            ]
        for index, outcome in enumerate(session.run_untimed_calls(calls, False)):
            self.saved_read_count += 1
            if (outcome.status, outcome.digest) != (PUBLISHED, releases[index // 2].digest):
                session.failures.append(f"outage: a saved release gave {outcome}")

    def _check_pending_releases(self) -> None:
        session, deployment = self._session, self._session.deployment
        pending = deployment.call_api("/v1/pending")
        releases = pending["releases"]
        for index, release in enumerate(releases[:_SAMPLE_SIZE] + releases[-_SAMPLE_SIZE:]):
            path, url_index = f"/v1/releases/{release['id']}?wait=0", index % len(session.urls)
            response = deployment.call_api(path, url_index=url_index)
            self.named_count += 1
            if response.get("waiting_for") != [self._down_site]:
                session.failures.append(f"outage of {self._down_site}: {str(response)[:300]}")

    def _check_reservations(self) -> None:
        """Only attempts that began before the outage was noticed may hold budget at a site."""
        run_command, reserved = self._session.deployment.run_site_command, Decimal(0)
        for name in self._other_sites[:2]:
            budget = json.loads(run_command("budget", name, "--dataset", DATASET, "--json"))
            reserved = max(reserved, Decimal(budget["reserved"]))
        self.site_reservations.append(reserved)
        if reserved > self.site_reservations[0]:
            self._session.failures.append(f"outage: reservations grew: {self.site_reservations}")


def run_scenario(session: Session) -> None:
    deployment, options = session.deployment, session.options
    site_name = session.traffic.random.choice(list(deployment.get_sites()))
    checks, duration_s = _OutageChecks(session, site_name), options.outage_seconds
    signal_processes(deployment.get_pids_by_group()[site_name], signal.SIGKILL)
    events = [
        (duration_s * number / (_CHECK_COUNT + 1), checks.run_checks)
        for number in range(1, _CHECK_COUNT + 1)
    ]
    events.append((duration_s, partial(deployment.run_cluster_command, "up")))
    load_duration_s = duration_s + min(duration_s, _SECONDS_AFTER_RETURN)
    load = session.run_poisson_load("outage", options.peak_rate, load_duration_s, events)
    # The driver sends each request once and then only polls, so any error is infinite here.
    finish_times_s = [
        due_s + outcome.latency_s
        for due_s, outcome in zip(load.due_times_s, load.outcomes, strict=True)
        if due_s < duration_s
    ]
    drain_s = max(finish_times_s, default=duration_s) - duration_s
    summary = load.summarize()
    if drain_s > MAX_DRAIN_S or summary["errors"]:
        detail = f"{summary['errors']} errors, drained in {drain_s:.1f} s (limit {MAX_DRAIN_S} s)"
        session.failures.append(f"outage: {detail}")
    session.report.add_line(
        "outage",
        backlog=len(finish_times_s),
        drain_s=drain_s,
        saved_reads=checks.saved_read_count,
        pending_reads=checks.named_count,
        site_reserved_rho=max(checks.site_reservations),
        **summary,
    )
