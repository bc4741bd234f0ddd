"""Admission: the one order in which requests meet budgets, quotas, rotations and rosters.

No entry visits every open request. One that concerns them all starts a *sweep*, and applies its
first step. The leader logs a `ContinueSweeps` for each further step.
"""

from stickystats.coordinator.state.accounting.budgets import SiteAmounts
from stickystats.coordinator.state.accounting.ledger import Demand, Ledger
from stickystats.coordinator.state.accounting.restrictions import (
    Draws,
    assign_restrictions,
    list_older_schemas,
)
from stickystats.coordinator.state.admission.cancellation import CANCELLED_REFUSAL, Cancellations
from stickystats.coordinator.state.admission.group_versions import check_group_versions
from stickystats.coordinator.state.admission.idempotency import (
    check_idempotency_key,
    release_retried_key,
)
from stickystats.coordinator.state.admission.open_requests import Observer, OpenRequests
from stickystats.coordinator.state.admission.policies import SitePolicies
from stickystats.coordinator.state.admission.pooled import PooledMechanisms
from stickystats.coordinator.state.admission.refusals import (
    QuotaExceeded,
    redact_refusal,
    refuse_request,
)
from stickystats.coordinator.state.admission.saved_release_lookup import (
    add_earlier_release,
    index_release,
)
from stickystats.coordinator.state.archive import (
    Archive,
    CatalogueEntry,
    IdempotencyRecord,
    NetworkRecord,
    Redirect,
    Saved,
    get_idempotency_id,
)
from stickystats.coordinator.state.commands import (
    Admit,
    CloseAttempt,
    Publish,
    Readmit,
    RecordSiteCharges,
    Refuse,
    SaveDocumentPart,
)
from stickystats.coordinator.state.drops.redirects import follow_source
from stickystats.coordinator.state.drops.settlement import record_void_attempts
from stickystats.coordinator.state.drops.supersession import Supersession
from stickystats.coordinator.state.model import (
    MAX_REQUESTERS,
    CoordinatorState,
    Refused,
    Request,
    Requester,
)
from stickystats.coordinator.state.numbering import allocate_attempt_number
from stickystats.coordinator.state.registry.datasets import Registry
from stickystats.privacy.amounts import format_amount, parse_amount, parse_cost
from stickystats.protocol.messages import Refusal, ReleaseOrigin, Restriction
from stickystats.query.identity import get_release_id, get_statistic_id, hash_fields, list_drawn_ids
from stickystats.query.statistics.pooled import read_mechanism
from stickystats.versions import BASE_PROTOCOL_VERSION

# The API canonicalises the request again, under the schema of the current snapshot.
STALE_SCHEMA = "stale_schema"
# The same call is sent again after these, and must then be decided again.
RETRYABLE_CODES = (STALE_SCHEMA, "rate_limited", "unavailable")


class Admission:
    _supersession_class = Supersession
    _ledger_class = Ledger

    def __init__(
        self, state: CoordinatorState, archive: Archive, registry: Registry, observer: Observer
    ) -> None:
        self._state = state
        self._archive = archive
        self._registry = registry
        self._observer = observer
        self.queue = OpenRequests(state, archive, observer)
        self.ledger = self._ledger_class(state, archive)
        self.policies = SitePolicies(state, registry, archive, self.ledger)
        self.mechanisms = PooledMechanisms(state, registry, archive)
        self.supersession = self._supersession_class(
            *(state, archive, registry, self.queue, self.ledger, self.mechanisms),
            lambda request: self._reserve_request(request, self.ledger.get_demand(request)),
            self.withdraw_request,
        )
        self.cancellations = Cancellations(
            *(state, archive, self.queue, self.ledger.quotas),
            self._confirm_request,
            self.withdraw_request,
        )
        self.open_counts = self.queue.payer_counts
        self.open_network_counts = self.queue.network_counts

    def resolve_network(self, command: Admit) -> bytes:
        """Return the network snapshot id that `command` uses now. Changes nothing."""
        if command.idempotency_key is not None:
            idempotency_id = get_idempotency_id(command.analyst, command.idempotency_key)
            if (record := self._archive.get_idempotency(idempotency_id)) is not None:
                return record.network_snapshot_id
        return self._registry.resolve_network(command.dataset, command.network_snapshot_id)

    def is_stale(self, command: Admit, network_snapshot_id: bytes) -> bool:
        """Return whether `command` was canonicalised for another schema, roster or mechanism."""
        record = self._archive.get_network(network_snapshot_id).record
        if record.dataset != command.dataset:
            return False
        if self._lacks_restrictions(command, network_snapshot_id):
            return True
        context = (command.schema_version, command.site_count or len(record.sites))
        if context == record.context:
            return self._has_stale_mechanism(command, network_snapshot_id)
        statistic_ids = list(map(get_statistic_id, command.definitions))
        return not self.is_inherited(get_release_id(network_snapshot_id, statistic_ids), context)

    def is_inherited(self, release_id: bytes, context: tuple[int, int]) -> bool:
        """Return whether the release has kept the definitions that it got in `context`."""
        contexts = self._archive.list_inherited_contexts(release_id)
        return context in contexts and self.is_admitted(release_id)

    def prefers_own_form(self, own_id: bytes, recovered_id: bytes) -> bool:
        """Return whether `own_id` answers a margin instead of the recovered release `recovered_id`.

        Version 0.6.0's repair stored each context from which a release might have been inherited.
        So it yields to a release from before the rollback or the recovery.
        """
        if own_id in self._state.requests:
            return bool(self._archive.list_inherited_contexts(own_id))
        own, recovered = map(self._archive.get_release, (own_id, recovered_id))
        if not isinstance(own, Saved) or not isinstance(recovered, Saved):
            return False
        return own.number < recovered.number or bool(self._archive.list_inherited_contexts(own_id))

    def is_admitted(self, release_id: bytes) -> bool:
        """Return whether the release is open, saved or superseded."""
        return release_id in self._state.requests or isinstance(
            self._archive.get_release(release_id), Saved | Redirect
        )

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
            is_quota_per_site=command.columns is not None,
            source=command.source,
            has_margin=command.has_margin,
            restrictions=assign_restrictions(self._registry, network, command.restricted_ids),
        )

    def admit(self, command: Admit) -> bytes:
        """Return the id of the release, which is now saved or open, or raise `Refused`."""
        network_id = self._check_command(command)
        new_key = check_idempotency_key(self._archive, command)
        request = self.create_request(command, network_id)
        release_id, key_group = request.release_id, 0
        if not isinstance(self._archive.get_release(release_id), Saved):
            request = self._join_or_open_request(request, command)
            if release_id not in self._state.requests:
                return release_id  # It is refused, so it binds no key.
            if new_key is not None:
                key_group = self._assign_key_group(request)
        if new_key is not None:
            record = IdempotencyRecord(new_key[1], network_id, key_group)
            self._archive.put_idempotency(new_key[0], record)
        return release_id

    def withdraw_request(self, request: Request, refusal: Refusal) -> None:
        """Refuse `request` whatever its votes are, once no site but a dropped one can hold it."""
        if request.withdrawal in (None, CANCELLED_REFUSAL):  # That concerns only the payer.
            request.withdrawal = refusal
        sites = self._archive.get_network(request.network_snapshot_id).record.sites
        if request.attempt and len(request.dropped_sites) < len(sites):
            return self._observer.on_withdrawn(request)
        if request.attempt:
            self.ledger.refund(request)
        self._refuse_request(request, request.withdrawal)

    def close(self, entry: CloseAttempt) -> None:
        request = self._state.requests.get(entry.release_id)
        if request is None or request.attempt != entry.attempt or self._is_superseded(request):
            return
        if isinstance(entry, Publish) and request.withdrawal:
            return  # The operator abandoned it while this entry was being replicated.
        if isinstance(entry, Publish | Refuse) and entry.are_predecessors_void:
            record_void_attempts(self._state, request.supersedes)
        if isinstance(entry, Publish):
            self.ledger.publish(request)
            self._save_release(request, entry.document, entry.part_keys)
            if self._state.predates_rollback(request):
                self.record_own_context(request)
            request.document_part_keys = [
                key for key in request.document_part_keys if key not in entry.part_keys
            ]
            self.queue.remove_request(request)
        elif isinstance(entry, Refuse):
            if entry.charged_sites:
                self._charge_sites(request, entry)
            self.ledger.refund(request)
            if request.withdrawal == CANCELLED_REFUSAL and request.active_requesters:
                self._readmit_request(request, request.active_requesters)
            elif request.withdrawal:
                self._refuse_request(request, request.withdrawal)
            elif isinstance(entry, Readmit):
                request.requires_charged_draws |= entry.requires_charged_draws
                self._readmit_request(request, request.requesters)
            elif entry.is_personal:
                self._refuse_payer(request, entry.refusal)
            else:
                self._refuse_request(request, entry.refusal)
        self.retry_waiting(request.dataset)

    def add_finished_request(self, request: Request, document: bytes) -> Draws:
        """Record commits that this log has no attempt for. Return the draws that this charges."""
        draws = self.ledger.charge_budgets(request)
        if not document:
            self._add_to_catalogue(request, None, request.network_snapshot_id)
        else:
            if (pending := self._state.requests.get(request.release_id)) is not None:
                if pending.attempt:
                    self.ledger.refund(pending)
                self.queue.remove_request(pending)
            self.mechanisms.record_admission(request)
            self._save_release(request, document, ())
        self.retry_waiting(request.dataset)
        return draws

    def save_document_part(self, entry: SaveDocumentPart) -> None:
        request = self._state.requests.get(entry.release_id)
        if request is not None and request.attempt == entry.attempt:
            request.document_part_keys.append(entry.key)
            self._archive.put_document_part(entry.key, entry.content)

    def record_site_charges(self, entry: RecordSiteCharges, *, defers_quota: bool = True) -> None:
        """They cost quota only if `entry.origin` names an analyst."""
        site, snapshot = entry.site, entry.snapshot
        dataset = self._registry.get_dataset(entry.dataset)
        drawn_ids = list_drawn_ids(entry.definitions, entry.restricted_ids)
        costs = dict(zip(drawn_ids, map(parse_amount, entry.costs), strict=True))
        definitions_by_id = dict(zip(drawn_ids, entry.definitions, strict=True))
        if site not in dataset.accounts:
            raise ValueError(f"{site} has no budget of {entry.dataset!r}")
        self._registry.record_position(site, entry.position)
        network_id = hash_fields("site", entry.dataset.encode(), site.encode(), snapshot.encode())
        record = NetworkRecord("", dataset.roster_id, 0, (site,), (snapshot,), ())
        self._archive.put_network(network_id, record)
        if defers_quota and (entry.origin is None or not entry.origin.analyst):
            request = Request(b"", entry.dataset, network_id, (), costs, [])
            self._defer_quota(request)
        new_ids = tuple(
            statistic_id
            for statistic_id, cost in costs.items()
            if self.ledger.charge_site(entry.dataset, statistic_id, network_id, cost)
        )
        if definitions := tuple(definitions_by_id[item] for item in new_ids):
            origin = entry.origin or ReleaseOrigin(b"")
            requesters = [Requester(origin.analyst, "")]
            request = Request(b"", entry.dataset, network_id, definitions, {}, requesters)
            request.vote_time_ms = origin.time_ms
            if entry.restricted_ids:
                request.restrictions = (Restriction((site,), new_ids),)
            if origin.analyst:
                amounts = SiteAmounts((site,), 0, {site: sum(costs[item] for item in new_ids)})
                self.ledger.quotas.add_charge(
                    origin.analyst, entry.dataset, dataset.roster_id, amounts
                )
            self._add_to_catalogue(request, None, network_id)
            self.retry_waiting(entry.dataset)

    def retry_waiting(self, dataset_name: str | None = None) -> None:
        """Call after a change that can decide a waiting request of the dataset, or of any."""
        for name in [dataset_name] if dataset_name else self._state.datasets:
            self._state.datasets[name].needs_retry = True

    def supersede(self, dataset_name: str) -> None:
        """Admit again each request that needs a site which left the roster."""
        self.supersession.start_sweep(dataset_name)
        self.retry_waiting(dataset_name)

    def can_continue_sweeps(self) -> bool:
        return bool(self._state.revocation_sweeps) or any(
            dataset.can_continue_sweep for dataset in self._state.datasets.values()
        )

    def continue_sweeps(self, *, only_new: bool) -> None:
        """A replica applies many entries at once, so only `ContinueSweeps` takes later steps."""
        self.cancellations.continue_revocation_sweeps(only_new=only_new)
        for name, dataset in self._state.datasets.items():
            running = dataset.supersession_sweep or dataset.retry_sweep
            if only_new and running is not None and running.next_sequence:
                continue
            self.supersession.continue_sweep(name)
            if dataset.supersession_sweep is not None:
                continue
            if dataset.needs_retry and dataset.retry_sweep is None:
                dataset.needs_retry, dataset.retry_sweep = False, self.queue.create_sweep()
            if (sweep := dataset.retry_sweep) is not None:
                for request in self.queue.advance_sweep(sweep, name, only_waiting=True):
                    self._retry_request(request)
                if sweep.is_finished:
                    dataset.retry_sweep = None

    def check_versions(self, command: Admit, network_id: bytes) -> None:
        """Raise `Refused` if `command` is a new release for which a group must upgrade."""
        if command.protocol_version == BASE_PROTOCOL_VERSION:
            return
        statistic_ids = list(map(get_statistic_id, command.definitions))
        if not self.is_admitted(get_release_id(network_id, statistic_ids)):
            sites = self._archive.get_network(network_id).record.sites
            check_group_versions(self._state, sites, command.protocol_version)

    def check_budgets(self, request: Request, demand: Demand) -> bool:
        """Return whether the request fits now. Raise `Refused` if it never can."""
        return self.ledger.budgets.check_amounts(
            request.dataset, demand.uncharged, demand.unreserved, demand.site_order
        )

    def select_payer(self, request: Request, demand: Demand) -> Requester | None:
        """Return the first requester whose quota fits now. Raise `Refused` if none ever can."""
        quotas, dataset, shortfalls = self.ledger.quotas, request.dataset, []
        roster_id = self._archive.get_network(request.network_snapshot_id).record.roster_id
        for requester in request.requesters:
            analyst = requester.analyst
            total = quotas.get_total(analyst, dataset)
            if total is None or not demand.quota.get_maximum():
                return requester
            charged, cost = quotas.find_tightest_site(analyst, dataset, roster_id, demand.quota)
            remaining = total - charged
            if cost <= remaining - quotas.get_account(analyst, dataset).reserved:
                return requester
            if cost > remaining:
                shortfalls.append((max(0, remaining), cost, analyst))
        if len(shortfalls) < len(request.requesters):
            return None
        raise QuotaExceeded(
            {
                analyst: self._describe_shortfall(dataset, remaining, cost)
                for remaining, cost, analyst in sorted(shortfalls, reverse=True)
            }
        )

    def clear_caches(self) -> None:
        """Reads fill these caches too, so `apply` must never find an outdated value in one."""
        self.ledger.budgets.clear_cache()
        self.ledger.quotas.clear_cache()
        self.policies.clear_cache()
        self.mechanisms.clear_cache()

    def _describe_shortfall(self, dataset: str, remaining: int, cost: int) -> str:
        return (
            f"needs {self._state.datasets[dataset].unit} {format_amount(cost)}, "
            f"the analyst's quota has {format_amount(remaining)} left"
        )

    def _assign_key_group(self, request: Request) -> int:
        if not request.key_groups and request.requesters[0].is_cancelled:
            request.key_groups = [self.queue.allocate_sequence()]  # Its own group is released.
        request.key_groups = request.key_groups or [request.sequence]
        return request.key_groups[0]

    def _check_command(self, command: Admit) -> bytes:
        """Return the id of its network snapshot, or raise `Refused`."""
        self._registry.analysts.get_analyst(command.analyst)
        if command.token_hash is not None:
            self._registry.analysts.check_token(command.token_hash, self._state.time_ms)
        if command.analyst in self._state.revocation_sweeps:
            raise Refused("unavailable", "the requests of the revoked token are being cancelled")
        self._registry.get_dataset(command.dataset)
        network_id = self.resolve_network(command)
        if (
            self.is_stale(command, network_id)
            or self._may_miss_inherited_release(command)
            or self.mechanisms.may_miss_release(command, network_id)
        ):
            raise Refused(STALE_SCHEMA, "the schema or the roster changed during the request")
        self.check_versions(command, network_id)
        return network_id

    def _has_other_forms(self, command: Admit) -> bool:
        """Return whether an equal request can have kept other definitions through a drop."""
        schema_count = len(self._state.datasets[command.dataset].schemas)
        return command.has_margin or command.schema_version < schema_count

    def _may_miss_inherited_release(self, command: Admit) -> bool:
        count = self._state.datasets[command.dataset].inherited_release_count
        return command.inherited_release_count not in (None, count) and self._has_other_forms(
            command
        )

    def _lacks_restrictions(self, command: Admit, network_id: bytes) -> bool:
        """A repeat of a saved release makes no draw, so it needs none."""
        digests, network = command.older_schema_digests, self._archive.get_network(network_id)
        if digests is None or not list_older_schemas(self._registry, network).keys() - digests:
            return False
        release_id = get_release_id(network_id, list(map(get_statistic_id, command.definitions)))
        return not isinstance(self._archive.get_release(release_id), Saved)

    def _has_stale_mechanism(self, command: Admit, network_id: bytes) -> bool:
        """A release that was admitted before a steward's change keeps its `max_colluding`."""
        mechanism = read_mechanism(command.definitions[0])
        if mechanism is None or mechanism == self.mechanisms.get_current(network_id):
            return False
        statistic_ids = list(map(get_statistic_id, command.definitions))
        return not self.is_admitted(get_release_id(network_id, statistic_ids))

    def _is_superseded(self, request: Request) -> bool:
        """A roster change takes effect at once, also for the requests that its sweep has left."""
        is_sweeping = self._state.datasets[request.dataset].supersession_sweep is not None
        return is_sweeping and self.supersession.needs_dropped_site(request)

    def _join_or_open_request(self, request: Request, command: Admit) -> Request:
        existing = self._state.requests.get(request.release_id)
        try:
            if existing is not None:
                self._join_request(existing, request, command)
                return existing
            self._open_request(request, command)
        except Refused as error:
            error.refusal = add_earlier_release(self._state, self._archive, request, error.refusal)
            if error.refusal.code not in RETRYABLE_CODES:
                self._release_key(command, existing)
            raise
        return request

    def _release_key(self, command: Admit, existing: Request | None) -> None:
        release_retried_key(self._archive, command, existing)

    def _join_request(self, request: Request, equal: Request, command: Admit) -> None:
        """Let `equal` share the open `request`. Sites judge only the payer, so check the others."""
        analyst, [requester] = command.analyst, equal.requesters
        if not (requesters := request.active_requesters):
            self.queue.check_capacity(analyst, requester.size_bytes)
        purposes = [item.purpose for item in requesters if item.analyst == analyst]
        if analyst in request.deferred_cancellations:
            purposes = []
        if not purposes:
            self.policies.check_request(command, request)
        adds_purpose = bool(command.purpose.strip()) and not any(map(str.strip, purposes))
        is_new = (not purposes or adds_purpose) and len(request.requesters) < MAX_REQUESTERS
        # A repeat is never rejected for load. Beyond the analyst's share, it is only not recorded.
        if not is_new or not self.queue.has_space(analyst, requester.size_bytes):
            equal.requesters = []
        self._merge_request(request, equal, command)
        if equal.requesters and not request.attempt:
            self._retry_request(request)

    def _merge_request(self, request: Request, equal: Request, command: Admit) -> None:
        with self.queue.update_request(request):
            request.merge_requesters(equal)

    def _retry_request(self, request: Request) -> None:
        if self._is_superseded(request) or not self._state.datasets[request.dataset].is_open:
            return
        try:
            with self.queue.update_request(request):
                self._try_reserve_request(request)
        except Refused as error:
            refusal = error.refusal
            if isinstance(error, QuotaExceeded) and self._state.rules_version:
                request.personal_refusals |= error.refusals
                refusal = redact_refusal(refusal)
            self._refuse_request(request, refusal)

    def _open_request(self, request: Request, command: Admit) -> None:
        self._registry.check_roster_is_active(request.network_snapshot_id)
        dataset = self._state.datasets[request.dataset]
        if self._has_other_forms(command) and dataset.supersession_sweep:
            # It may repeat a request that the sweep has yet to move here, in its earlier form.
            raise Refused(STALE_SCHEMA, "pending releases are moving to a new roster")
        self.queue.check_capacity(request.analyst, sum(size for _, size in request.list_sizes()))
        self.policies.check_request(command, request)
        self._reserve_new_request(request)
        self.mechanisms.record_admission(request)
        self.queue.add_request(request)

    def _reserve_new_request(self, request: Request) -> None:
        self._try_reserve_request(request)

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
        dataset = self._state.datasets[request.dataset]
        is_blocked = not is_confirmed or dataset.is_settling or dataset.supersession_sweep
        if not fits or payer is None or is_blocked:
            return False
        others = [item for item in request.requesters if item != payer]
        request.requesters = [payer, *others] if self._state.rules_version else [payer]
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

    def _readmit_request(self, old: Request, requesters: list[Requester]) -> None:
        """Make a refunded request wait for a new attempt, as if `requesters` had sent it again."""
        self.queue.remove_request(old)
        request = old.copy_without_attempt()
        request.requesters = requesters
        self.queue.add_request(request)

    def _refuse_payer(self, request: Request, refusal: Refusal) -> None:
        """Sites judged only the payer's name and purpose, so another requester takes its place."""
        request.personal_refusals[request.analyst] = refusal
        if others := request.requesters[1:]:
            if any(item.analyst == request.analyst for item in others):
                del request.personal_refusals[request.analyst]
            self._readmit_request(request, others)
        else:
            self._refuse_request(request, redact_refusal(refusal))

    def _save_release(
        self, request: Request, document: bytes, part_keys: tuple[bytes, ...]
    ) -> None:
        number = self._add_to_catalogue(request, request.release_id, request.network_snapshot_id)
        self._archive.put_document(number, document)
        self._archive.put_release(request.release_id, Saved(number, part_keys))
        index_release(self._state, self._archive, request)

    def record_own_context(self, request: Request) -> None:
        """Rank a release from before a rollback with the recovered ones; see `prefers_own_form`."""
        if not self._archive.list_inherited_contexts(request.release_id):
            record = self._archive.get_network(request.network_snapshot_id).record
            self._archive.add_inherited_contexts(request.release_id, [record.context])

    def _charge_sites(self, request: Request, entry: Refuse) -> None:
        """Record the charges of `entry.charged_sites`, under a network snapshot of those alone."""
        network_id = request.network_snapshot_id
        partial_id = self._archive.put_partial_network(network_id, entry.charged_sites)
        if request.dropped_sites and read_mechanism(request.definitions[0]):
            request.earlier_payers = ()  # The operator abandoned it, so no quota pays.
            self.ledger.charge(request, partial_id)
        else:
            self.ledger.charge_with_quota(request, partial_id)
        self._add_to_catalogue(request, None, partial_id)

    def _defer_quota(self, request: Request) -> None:
        """Only version 0.6.0 did; see `legacy.ledger`."""

    def _add_to_catalogue(
        self, request: Request, release_id: bytes | None, network_snapshot_id: bytes
    ) -> int:
        number = self._state.catalogue_size
        self._state.catalogue_size += 1
        entry = CatalogueEntry(
            release_id,
            request.dataset,
            network_snapshot_id,
            request.definitions,
            request.restrictions,
        )
        self._archive.put_catalogue_entry(number, entry)
        if release_id and request.source:
            self._archive.put_source(number, request.source)
        for site, time_ms in {"": request.vote_time_ms, **request.site_times_ms}.items():
            if time_ms:
                requester = (request.analyst, request.requesters[0].purpose)
                origin = ReleaseOrigin(b"", request.attempt, time_ms, *requester)
                self._archive.put_origin(number, origin, site)
        return number

    def _refuse_request(self, request: Request, refusal: Refusal) -> None:
        refusal = refusal if request.active_requesters else CANCELLED_REFUSAL
        if not request.is_decided:  # A client would otherwise resend it after a rollback.
            names = request.deferred_cancellations
            request.personal_refusals |= dict.fromkeys(names, CANCELLED_REFUSAL)
        refuse_request(self._state, self._archive, self.queue, request, refusal)
