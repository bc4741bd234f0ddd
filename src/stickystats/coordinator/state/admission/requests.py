"""Admission: the one order in which requests meet budgets, quotas, rotations and rosters."""

from stickystats.coordinator.state.accounting.ledger import Demand, Ledger
from stickystats.coordinator.state.accounting.restrictions import assign_restrictions
from stickystats.coordinator.state.admission.aborts import Aborts
from stickystats.coordinator.state.admission.cancellation import Cancellations
from stickystats.coordinator.state.admission.catalogue import Catalogue
from stickystats.coordinator.state.admission.command_checks import (
    RETRYABLE_CODES,
    STALE_SCHEMA,
    CommandChecks,
)
from stickystats.coordinator.state.admission.decisions import Decisions
from stickystats.coordinator.state.admission.drops import Drops
from stickystats.coordinator.state.admission.gate import Gate
from stickystats.coordinator.state.admission.idempotency import (
    check_idempotency_key,
    release_retried_key,
)
from stickystats.coordinator.state.admission.open_requests import Observer, OpenRequests
from stickystats.coordinator.state.admission.payer_selection import select_payer
from stickystats.coordinator.state.admission.policies import SitePolicies
from stickystats.coordinator.state.admission.pooled import PooledMechanisms
from stickystats.coordinator.state.admission.refusals import QuotaExceeded, redact_refusal
from stickystats.coordinator.state.admission.saved_release_lookup import add_earlier_release
from stickystats.coordinator.state.admission.unpublished import UnpublishedReleases
from stickystats.coordinator.state.archive import Archive, IdempotencyRecord, Saved, Unpublished
from stickystats.coordinator.state.commands import Admit, CloseAttempt, Publish, Refuse
from stickystats.coordinator.state.model import (
    MAX_REQUESTERS,
    CoordinatorState,
    Refused,
    Request,
    Requester,
)
from stickystats.coordinator.state.numbering import allocate_attempt_number
from stickystats.coordinator.state.redirects import follow_source
from stickystats.coordinator.state.registry.datasets import Registry
from stickystats.coordinator.state.registry.returning_rosters import find_active_equivalent
from stickystats.coordinator.state.registry.site_counts import record_mixed_counts
from stickystats.coordinator.state.request_parts import RequestForm
from stickystats.coordinator.state.transitions import Event, must_wait
from stickystats.privacy.amounts import parse_cost
from stickystats.query.identity import get_release_id, get_statistic_id
from stickystats.query.statistics.pooled import read_mechanism


class Admission:
    def __init__(
        self, state: CoordinatorState, archive: Archive, registry: Registry, observer: Observer
    ) -> None:
        self._state = state
        self._archive = archive
        self._registry = registry
        self._observer = observer
        self.queue = OpenRequests(state, archive, observer)
        self.gate = Gate(state, archive, registry)
        self.ledger = Ledger(state, archive)
        self.policies = SitePolicies(registry, archive, self.ledger)
        self.mechanisms = PooledMechanisms(state, registry, archive)
        self.checks = CommandChecks(state, archive, registry, self.mechanisms)
        self.catalogue = Catalogue(state, archive)
        self.aborts = Aborts(archive, self.queue, self.ledger, observer)
        self.unpublished = UnpublishedReleases(state, archive, self.queue, self.catalogue)
        self.drops = Drops(state, archive, registry, self.queue, self.aborts, self.unpublished)
        self.cancellations = Cancellations(
            state, archive, self.queue, self.gate, self.aborts.withdraw_request
        )
        self.decisions = Decisions(
            state, archive, self.ledger, self.gate, self.cancellations, self.drops
        )
        self.open_counts = self.queue.holder_counts
        self.open_network_counts = self.queue.network_counts

    def create_request(self, command: Admit, network_snapshot_id: bytes) -> Request:
        """Return the request for `command`, not yet admitted. Changes nothing."""
        dataset = self._registry.get_dataset(command.dataset)
        statistic_ids = [get_statistic_id(definition) for definition in command.definitions]
        costs = {}
        for statistic_id, text in zip(statistic_ids, command.costs, strict=True):
            cost = parse_cost(text).convert(dataset.unit)
            if cost is None:
                sites = self._archive.get_network(network_snapshot_id).record.sites
                detail = f"the budgets of {command.dataset!r} are in epsilon and do not accept rho"
                raise Refused("site_policy", detail, sites)
            costs[statistic_id] = cost
        network = self._archive.get_network(network_snapshot_id)
        release_id = get_release_id(network_snapshot_id, statistic_ids)
        return Request(
            follow_source(self._archive, release_id, command.source_digest, command.has_margin),
            command.dataset,
            network_snapshot_id,
            command.definitions,
            costs,
            [Requester(command.analyst, command.purpose)],
            value_count=command.value_count,
            restrictions=assign_restrictions(self._registry, network, command.restricted_ids),
            form=RequestForm(source=command.source, has_margin=command.has_margin),
        )

    def admit(self, command: Admit) -> bytes:
        """Return the id of the release, which is now decided or open, or raise `Refused`."""
        network_id = self.checks.check_command(command)
        new_key = check_idempotency_key(self._archive, command)
        request = self.create_request(command, network_id)
        release_id, key_group = request.release_id, 0
        if not isinstance(self._archive.get_release(release_id), Saved | Unpublished):
            self.gate.check_dataset(command.dataset)
            request = self._join_or_open_request(request, command)
            if release_id not in self._state.requests:
                return release_id  # It is refused, so it binds no key.
            if new_key is not None:
                key_group = self.cancellations.assign_key_group(request, command.analyst)
        record_mixed_counts(self._archive, command)
        if new_key is not None:
            record = IdempotencyRecord(new_key[1], network_id, key_group)
            self._archive.put_idempotency(new_key[0], record)
        return release_id

    def close(self, entry: CloseAttempt) -> None:
        request = self._state.requests.get(entry.release_id)
        if request is None or request.attempt != entry.attempt:
            return
        if not request.is_decided:
            if isinstance(entry, Refuse):
                self.aborts.close_refused_attempt(request, entry)
                self.retry_waiting(request.dataset)
        elif isinstance(entry, Publish):
            self.catalogue.save_release(request, entry.document, entry.part_keys)
            request.document_part_keys = [
                key for key in request.document_part_keys if key not in entry.part_keys
            ]
            self.queue.remove_request(request)
        elif not self.drops.end_request(request):  # A deposed leader's `Refuse` can be late.
            self.unpublished.close_request(request)

    def retry_waiting(self, dataset_name: str | None = None) -> None:
        """Call after a change that can decide a waiting request of the dataset, or of any."""
        for name in [dataset_name] if dataset_name else self._state.datasets:
            self._state.datasets[name].needs_retry = True

    def check_budgets(self, request: Request, demand: Demand) -> bool:
        """Return whether the request fits now. Raise `Refused` if it never can."""
        return self.ledger.budgets.check_amounts(
            request.dataset, demand.uncharged, demand.unreserved
        )

    def select_payer(self, request: Request, demand: Demand) -> Requester | None:
        return select_payer(self._state, self._archive, self.ledger.quotas, request, demand)

    def clear_caches(self) -> None:
        """Reads fill these caches too, so `apply` must never find an outdated value in one."""
        self.ledger.budgets.clear_cache()
        self.ledger.quotas.clear_cache()
        self.gate.clear_cache()
        self.policies.clear_cache()
        self.mechanisms.clear_cache()

    def _join_or_open_request(self, request: Request, command: Admit) -> Request:
        existing = self._state.requests.get(request.release_id)
        try:
            if existing is not None:
                self._join_request(existing, request, command)
                return existing
            self._open_request(request, command)
        except Refused as error:
            error.refusal = add_earlier_release(self._archive, request, error.refusal)
            if error.refusal.code not in RETRYABLE_CODES:
                release_retried_key(self._archive, command)
            raise
        return request

    def _join_request(self, request: Request, equal: Request, command: Admit) -> None:
        """Let `equal` share the open `request`. Sites judge only the payer, so check the others."""
        analyst, [requester] = command.analyst, equal.requesters
        requesters = request.active_requesters
        if not requesters and request.analyst != analyst:
            self.queue.check_capacity(analyst, requester.size_bytes)
        purposes = [item.purpose for item in requesters if item.analyst == analyst]
        if analyst in request.delivery.deferred_cancellations:
            purposes = []
        if not purposes:
            self.policies.check_request(command, request)
        adds_purpose = bool(command.purpose.strip()) and not any(map(str.strip, purposes))
        if purposes and not adds_purpose:
            equal.requesters = []
        elif len(request.requesters) >= MAX_REQUESTERS or not self.queue.can_join(requester):
            # Without a record, another requester's cancellation could end it.
            raise Refused("rate_limited", f"the queue has no space to record {analyst!r}")
        with self.queue.update_request(request):
            request.merge_requesters(equal)
        if equal.requesters and not request.attempt:
            self.retry_request(request)

    def retry_request(self, request: Request) -> None:
        dataset = self._state.datasets[request.dataset]
        is_dropped = dataset.drop_sweep and self.drops.list_dropped_sites(request)
        conditions: dict[Event, object] = {
            "roster_changing": is_dropped,
            "dataset_closed": not dataset.is_open,
        }
        if must_wait("unreserved", conditions):
            return
        try:
            with self.queue.update_request(request):
                self._try_reserve_request(request)
        except Refused as error:
            refusal = error.refusal
            if isinstance(error, QuotaExceeded):
                request.delivery.personal_refusals |= error.refusals
                refusal = redact_refusal(refusal)
            self.aborts.end_request(request, refusal)

    def _open_request(self, request: Request, command: Admit) -> None:
        dataset, network_id = self._state.datasets[request.dataset], request.network_snapshot_id
        is_pooled = read_mechanism(request.definitions[0]) is not None
        equivalent = find_active_equivalent(self._archive, dataset, network_id, is_pooled)
        if equivalent and not self.checks.find_bound_network(command):
            self._archive.put_network(*equivalent)
            raise Refused(STALE_SCHEMA, "the snapshot has moved to the returning roster")
        self._registry.check_roster_is_active(network_id)
        self.queue.check_capacity(request.analyst, sum(size for _, size in request.list_sizes()))
        self.policies.check_request(command, request)
        if has_older_pin := self.checks.has_older_pin(command, network_id):
            request.form.inherited_schema_version = command.schema_version
        self._try_reserve_request(request)
        if has_older_pin:
            site_count = self._archive.get_network(network_id).record.context[1]
            contexts = [(command.schema_version, site_count)]
            for identifier in (network_id, request.release_id):
                self._archive.add_inherited_contexts(identifier, contexts)
        self.mechanisms.record_admission(request)
        self.queue.add_request(request)

    def _try_reserve_request(self, request: Request) -> bool:
        """Start an attempt if the request fits; raise `Refused` if it never can.

        A request that only reservations block waits. If it were refused, and those reservations
        were then refunded, fewer requests would succeed than fit.
        """
        is_confirmed = self._confirm_request(request)
        self._registry.check_snapshots_are_live(request.network_snapshot_id)
        self.mechanisms.check_request(request)
        demand = self.ledger.get_demand(request)
        fits = self.check_budgets(request, demand)
        payer = self.select_payer(request, demand)
        conditions: dict[Event, object] = {
            "budget_reserved": not fits,
            "quota_reserved": payer is None,
            "site_unchecked": not is_confirmed,
        }
        if must_wait("unreserved", conditions):
            return False
        assert payer is not None
        others = [item for item in request.requesters if item != payer]
        request.requesters = [payer, *others]
        self._reserve_request(request, demand)
        return True

    def _confirm_request(self, request: Request) -> bool:
        """Return whether each of its sites has shown that a cold start was no rollback."""
        if (check := self._state.get_open_check()) is None:
            return True
        network = self._archive.get_network(request.network_snapshot_id)
        return network.snapshots_by_site.keys().isdisjoint(check.unchecked_sites)

    def _reserve_request(self, request: Request, demand: Demand) -> None:
        request.attempt = allocate_attempt_number(self._state)
        self.ledger.reserve(request, demand)
        self._observer.on_reserved(request)
