"""A coordinator replica's problems and metrics."""

from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator
from functools import partial
from math import inf

from stickystats.coordinator.api.backend import COLD_START_MESSAGE
from stickystats.coordinator.api.messages import ResponseSample
from stickystats.coordinator.commit.coordinator import Coordinator
from stickystats.coordinator.commit.site_states import (
    get_roster_states,
    list_awaited_sites,
    list_excluded_sites,
)
from stickystats.coordinator.server.assembly import Assembler
from stickystats.coordinator.state.admission.group_versions import get_group_version
from stickystats.coordinator.state.archive import Saved
from stickystats.privacy.amounts import parse_amount
from stickystats.runtime.host import Host, get_monotonic_ms
from stickystats.runtime.operations import Sample, list_budget_samples

DURATION_BOUNDS_S = (0.005, 0.025, 0.1, 0.25, 0.5, 1.0, 2.5, 10.0, 60.0, inf)

_Reports = dict[tuple[str, str], int]  # What sites say that they have charged, by site and dataset.


class CoordinatorHealth:
    def __init__(self, host: Host[Coordinator], assembler: Assembler) -> None:
        self._assembler = assembler
        self._host = host
        self._confirmed_reports: _Reports = {}
        self._is_confirming = False
        self._response_counts: Counter[tuple[str, int]] = Counter()  # By route and status.
        self._bucket_counts: Counter[tuple[str, int]] = Counter()  # By route and bucket index.
        self._durations_s: dict[str, float] = {}

    def record_responses(self, samples: list[ResponseSample]) -> None:
        for route, status, duration_s in samples:
            self._response_counts[route, status] += 1
            self._bucket_counts[route, bisect_left(DURATION_BOUNDS_S, duration_s)] += 1
            self._durations_s[route] = self._durations_s.get(route, 0.0) + duration_s

    def record_version_mismatch(self, site: str) -> None:
        self._host.application.get_link(site).version_mismatch_ms = get_monotonic_ms()

    def get_details(self) -> dict[str, object]:
        """Return, at the leader, each site's state and the sites outside a roster, by dataset."""
        if (coordinator := self._host.application).driver is None:
            return {}
        names, now_ms = coordinator.machine.state.datasets, get_monotonic_ms()
        return {
            "site_states": get_roster_states(coordinator, now_ms),
            "awaited_sites": {name: list_awaited_sites(coordinator, name) for name in names},
            "excluded_sites": {
                name: list_excluded_sites(coordinator, name, now_ms) for name in names
            },
        }

    def list_problems(self) -> Iterator[str]:
        coordinator = self._host.application
        for release_id in coordinator.machine.unmatched_release_ids:
            if not isinstance(coordinator.machine.get_release(release_id), Saved):
                yield (
                    f"the log has a document of release {release_id.hex()} that matches no attempt "
                    "here; request that release again, and run `stickystats cluster reconcile`"
                )
        if coordinator.driver is None or coordinator.repairs is None:
            return
        state = coordinator.machine.state
        if coordinator.machine.are_sites_suspended():
            yield "no site can connect since the rollback; run `stickystats network confirm-sites`"
        elif state.cold_start is not None:
            sites = coordinator.machine.list_cold_start_sites()
            yield f"{COLD_START_MESSAGE}; waiting for {', '.join(sites)}"
        elif (check := state.nonmember_check) is not None:
            yield (
                f"no report from {', '.join(check.unchecked_sites)} since the reboot, so after a "
                "restore or quorum override here, each rebooted site would need `site account`; "
                "connect each, or run `stickystats network confirm-sites` and remove it"
            )
        reports = {
            (site, name): parse_amount(amount)
            for site in state.sites
            for name, amount in coordinator.get_link(site).charged.items()
        }
        if (excess_reports := self._select_excess_reports(reports)) and not self._is_confirming:
            # A leader that does not know yet that it is deposed lacks its successor's releases.
            self._is_confirming = True
            self._host.wake()
            self._host.group.request_read(partial(self._confirm_reports, excess_reports))
        self._confirmed_reports = self._select_excess_reports(self._confirmed_reports)
        for site, name in sorted(self._confirmed_reports.keys() & excess_reports.keys()):
            yield (
                f"the coordinator's ledger of {name} lacks charges that {site} has made; "
                "`stickystats network repair` adds them"
            )
        yield from coordinator.repairs.list_problems()
        for site, record in state.sites.items():
            link = coordinator.get_link(site)
            # A site with no position is at its first boot, and has no history to lose.
            if link.peer is not None and not link.is_serving and record.position is not None:
                yield f"{site} does not serve; after a rollback, `stickystats site restore` there"

    def _confirm_reports(self, reports: _Reports) -> None:
        """The ledger now has every entry that was committed when the sites made `reports`."""
        self._is_confirming, self._confirmed_reports = False, reports

    def _select_excess_reports(self, reports: _Reports) -> _Reports:
        state = self._host.application.machine.state
        return {
            (site, name): reports[site, name]
            for name, dataset in state.datasets.items()
            for site, account in dataset.accounts.items()
            if reports.get((site, name), 0) > account.charged
        }

    def list_samples(self) -> Iterator[Sample]:
        coordinator = self._host.application
        state = coordinator.machine.state
        yield Sample("pending_releases", len(coordinator.machine.state.requests))
        yield Sample("catalogue_entries", state.catalogue_size)
        yield Sample("assembled_documents_total", self._assembler.document_count)
        yield from self._list_request_samples()
        if coordinator.driver is None:
            return
        caller = coordinator.driver.caller
        yield Sample("site_calls_total", caller.call_count)
        yield Sample("site_call_resends_total", caller.resend_count)
        for site in state.sites:
            link, labels = coordinator.get_link(site), {"site": site}
            yield Sample("site_protocol_version", get_group_version(state, site), labels)
            yield Sample("site_is_up", link.is_up(get_monotonic_ms()), labels)
            # Of commits only. A prepare includes a scan, whose duration depends on the records.
            yield Sample("site_commit_round_trip_seconds", link.round_trip_ms / 1000, labels)
        for name, site_states in get_roster_states(coordinator, get_monotonic_ms()).items():
            for site, site_state in site_states.items():
                labels = {"dataset": name, "site": site}
                yield Sample("site_state", 1, labels | {"state": site_state})
                yield Sample(
                    "is_drifted", name in coordinator.get_link(site).drifted_datasets, labels
                )
        for name, dataset in state.datasets.items():
            awaited_sites = list_awaited_sites(coordinator, name)
            excluded_sites = list_excluded_sites(coordinator, name, get_monotonic_ms())
            yield Sample("roster_awaited_sites", len(awaited_sites), {"dataset": name})
            yield Sample("roster_excluded_sites", len(excluded_sites), {"dataset": name})
            for site, account in dataset.accounts.items():
                total = dataset.totals[site]
                amounts = {"total": total, "charged": account.charged, "reserved": account.reserved}
                labels = {"dataset": name, "unit": dataset.unit, "site": site}
                yield from list_budget_samples(amounts, labels)

    def _list_request_samples(self) -> Iterator[Sample]:
        for (route, status), count in self._response_counts.items():
            yield Sample("http_responses_total", count, {"route": route, "status": str(status)})
        for route, duration_s in self._durations_s.items():
            count = 0
            for index, bound_s in enumerate(DURATION_BOUNDS_S):
                count += self._bucket_counts[route, index]
                labels = {"route": route, "le": "+Inf" if bound_s == inf else str(bound_s)}
                yield Sample("http_duration_seconds_bucket", count, labels)
            yield Sample("http_duration_seconds_count", count, {"route": route})
            yield Sample("http_duration_seconds_sum", duration_s, {"route": route})
