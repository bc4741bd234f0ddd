"""Admission: the one order in which requests meet budgets, quotas, rotations and rosters."""

from collections import Counter
from typing import Protocol

from msgspec.structs import replace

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
from stickystats.coordinator.state.earlier import add_earlier_release, index_release
from stickystats.coordinator.state.ledger import Demand, Ledger
from stickystats.coordinator.state.model import CoordinatorState, Refused, Request, Requester
from stickystats.coordinator.state.numbering import allocate_attempt_number
from stickystats.coordinator.state.policies import SitePolicies
from stickystats.coordinator.state.pooled import PooledMechanisms
from stickystats.coordinator.state.registry import Registry
from stickystats.coordinator.state.settlement import (
    add_unsettled_attempt,
    record_void_attempts,
    update_settling_flag,
)
from stickystats.privacy.amounts import format_amount, parse_amount, parse_cost
from stickystats.protocol.messages import Refusal
from stickystats.query.identity import get_release_id, get_statistic_id, hash_fields
from stickystats.query.pooled import read_mechanism

MAX_OPEN_REQUESTS = 8192
MAX_OPEN_BYTES = 64 * 2**20
MAX_OPEN_REQUESTS_PER_ANALYST = 512
MAX_WAITING_REQUESTS = 1024
MAX_REQUESTERS = 256  # Per request; also bounds its idempotency keys, at 16 per requester.
# The API canonicalises the request again, under the schema of the current snapshot.
STALE_SCHEMA = "stale_schema"


class Observer(Protocol):
    """Volatile listeners. They must not change the replicated state."""

    def on_reserved(self, request: Request) -> None: ...

    def on_closed(self, request: Request) -> None: ...


class Admission:
    def __init__(
        self, state: CoordinatorState, archive: Archive, registry: Registry, observer: Observer
    ) -> None:
        self._state = state
        self._archive = archive
        self._registry = registry
        self._observer = observer
        self.ledger = Ledger(state, archive)
        self.policies = SitePolicies(registry, archive, self.ledger)
        self.mechanisms = PooledMechanisms(registry, archive)
        self._waiting_count = 0
        self._open_bytes = 0
        self.open_counts: Counter[str] = Counter()  # By analyst.
        self.open_network_counts: Counter[bytes] = Counter()  # By network snapshot id.
        for request in state.requests.values():
            self._index_request(request)

    def resolve_release_id(self, release_id: bytes) -> bytes:
        """Follow the redirects that superseded attempts left."""
        while isinstance(release := self._archive.get_release(release_id), Redirect):
            release_id = release.release_id
        return release_id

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
        return record.dataset == command.dataset and (
            record.schema_version != command.schema_version
            or command.site_count not in (0, len(record.sites))
            or self._has_stale_mechanism(command, network_snapshot_id)
        )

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
        return Request(
            self.resolve_release_id(get_release_id(network_snapshot_id, statistic_ids)),
            command.dataset,
            network_snapshot_id,
            command.definitions,
            costs,
            [Requester(command.analyst, command.purpose)],
            value_count=command.value_count,
            is_quota_per_site=command.columns is not None,
        )

    def admit(self, command: Admit) -> bytes:
        """Return the id of the release, which is now saved or open, or raise `Refused`."""
        self._registry.analysts.get_analyst(command.analyst)
        if command.token_hash is not None:
            self._registry.analysts.check_token(command.token_hash, self._state.time_ms)
        self._registry.get_dataset(command.dataset)
        network_id = self.resolve_network(command)
        if self.is_stale(command, network_id):
            raise Refused(STALE_SCHEMA, "the schema or the roster changed during the request")
        new_key = self.check_idempotency_key(command)
        request = self.create_request(command, network_id)
        release_id = request.release_id
        if not isinstance(self._archive.get_release(release_id), Saved):
            if release_id in self._state.requests:
                request = self._join_request(self._state.requests[release_id], command)
            else:
                try:
                    self._open_request(request, command)
                except Refused as error:
                    error.refusal = add_earlier_release(self._archive, request, error.refusal)
                    raise
            if new_key is not None:
                request.idempotency_keys.append(new_key[0])
        if new_key is not None:
            self._archive.put_idempotency(new_key[0], IdempotencyRecord(new_key[1], network_id))
        return release_id

    def close(self, entry: CloseAttempt) -> None:
        request = self._state.requests.get(entry.release_id)
        if request is None or request.attempt != entry.attempt:
            return
        if isinstance(entry, Publish | Refuse) and entry.are_predecessors_void:
            record_void_attempts(self._state, request.supersedes)
        if isinstance(entry, Publish):
            self.ledger.publish(request)
            number = self._add_to_catalogue(request, entry.release_id, request.network_snapshot_id)
            self._archive.put_document(number, entry.document)
            self._archive.put_release(entry.release_id, Saved(number, entry.part_keys))
            index_release(self._archive, request)
            request.document_part_keys = [
                key for key in request.document_part_keys if key not in entry.part_keys
            ]
            self._remove_request(request)
        elif isinstance(entry, Refuse):
            if entry.charged_sites:
                self._charge_sites(request, entry.charged_sites)
            self.ledger.refund(request)
            if isinstance(entry, Readmit):
                self._readmit_request(request)
            else:
                self._refuse_request(request, entry.refusal)
        self.retry_waiting()

    def save_document_part(self, entry: SaveDocumentPart) -> None:
        request = self._state.requests.get(entry.release_id)
        if request is not None and request.attempt == entry.attempt:
            request.document_part_keys.append(entry.key)
            self._archive.put_document_part(entry.key, entry.content)

    def record_site_charges(self, entry: RecordSiteCharges) -> None:
        """Like the charges of a refused release, they cost no analyst any quota."""
        site, snapshot = entry.site, entry.snapshot
        dataset = self._registry.get_dataset(entry.dataset)
        costs = dict(zip(entry.definitions, map(parse_amount, entry.costs), strict=True))
        if site not in dataset.accounts:
            raise ValueError(f"{site} has no budget of {entry.dataset!r}")
        self._registry.record_position(site, entry.position)
        network_id = hash_fields("site", entry.dataset.encode(), site.encode(), snapshot.encode())
        record = NetworkRecord("", dataset.roster_id, 0, (site,), (snapshot,), ())
        self._archive.put_network(network_id, record)
        definitions = tuple(
            definition
            for definition, cost in costs.items()
            if self.ledger.charge_site(
                entry.dataset, get_statistic_id(definition), network_id, cost
            )
        )
        if definitions:
            request = Request(b"", entry.dataset, network_id, definitions, {}, [])
            self._add_to_catalogue(request, None, network_id)
            self.retry_waiting()

    def retry_waiting(self) -> None:
        if not self._waiting_count:
            return
        for request in [item for item in self._state.requests.values() if not item.attempt]:
            self._retry_request(request)

    def supersede(self, dataset_name: str) -> None:
        """Admit again each request that needs a site which left the roster.

        An attempt continues with only those of its sites that stay. A request that has not started,
        or has no site left, starts afresh under the active roster. So does a pooled one, since its
        masks and its noise depend on the roster; every site then settles the old attempt.
        """
        dataset = self._state.datasets[dataset_name]
        members = set(self._archive.get_roster(dataset.roster_id).site_names)
        transitional_ids, dataset.transitional_roster_ids = dataset.transitional_roster_ids, {}
        for request in list(self._state.requests.values()):
            network = self._archive.get_network(request.network_snapshot_id)
            snapshots = network.snapshots_by_site
            if request.dataset != dataset_name or members.issuperset(snapshots):
                continue
            is_pooled = read_mechanism(request.definitions[0]) is not None
            continuing_sites = set() if is_pooled else members
            if request.attempt:
                ending_sites = [site for site in snapshots if site not in continuing_sites]
                add_unsettled_attempt(self._state, self._archive, request, ending_sites)
            roster_id = dataset.roster_id
            keeps_votes = bool(request.attempt) and not continuing_sites.isdisjoint(snapshots)
            if keeps_votes:
                roster_id = transitional_ids.get(network.record.roster_id, roster_id)
            network_id = self._registry.create_network(dataset_name, roster_id, snapshots)
            assert network_id is not None
            self._supersede_request(request, network_id, keeps_votes)
        update_settling_flag(self._state, self._archive, dataset_name)
        self.retry_waiting()

    def check_budgets(self, request: Request, demand: Demand) -> bool:
        """Return whether the request fits now. Raise `Refused` if it never can."""
        budgets = self.ledger.budgets
        return budgets.check_amounts(request.dataset, demand.uncharged, demand.unreserved)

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
            if cost <= total - charged - quotas.get_account(analyst, dataset).reserved:
                return requester
            if cost > total - charged:
                shortfalls.append((max(0, total - charged), cost))
        if len(shortfalls) < len(request.requesters):
            return None
        remaining, cost = max(shortfalls)
        raise Refused(
            "quota_exceeded",
            f"needs {self._state.datasets[dataset].unit} {format_amount(cost)}, "
            f"the analyst's quota has {format_amount(remaining)} left",
        )

    def clear_caches(self) -> None:
        """Call after a change of any roster, or of any site's total or policy."""
        self.ledger.budgets.clear_cache()
        self.ledger.quotas.clear_cache()
        self.policies.clear_cache()
        self.mechanisms.clear_cache()

    def check_idempotency_key(self, command: Admit) -> tuple[bytes, bytes] | None:
        """Return the id of a key that is used for the first time, and the request's digest."""
        if command.idempotency_key is None:
            return None
        idempotency_id = get_idempotency_id(command.analyst, command.idempotency_key)
        digest = hash_fields("request", command.dataset.encode(), *command.definitions)
        record = self._archive.get_idempotency(idempotency_id)
        if record is None:
            return idempotency_id, digest
        pinned = command.network_snapshot_id or record.network_snapshot_id
        if (digest, pinned) != (record.request_digest, record.network_snapshot_id):
            raise Refused(
                "idempotency_conflict",
                f"Idempotency-Key {command.idempotency_key!r} was used with another request",
            )
        return None

    def _has_stale_mechanism(self, command: Admit, network_id: bytes) -> bool:
        """A release that was admitted before a steward's change keeps its `max_colluding`."""
        mechanism = read_mechanism(command.definitions[0])
        if mechanism is None or mechanism == self.mechanisms.get_current(network_id):
            return False
        statistic_ids = list(map(get_statistic_id, command.definitions))
        return not self.is_admitted(get_release_id(network_id, statistic_ids))

    def _join_request(self, request: Request, command: Admit) -> Request:
        """Let an equal request share an open one."""
        if len(request.idempotency_keys) >= 16 * MAX_REQUESTERS:
            raise Refused("rate_limited", "too many equal requests are pending; poll its id")
        is_new = all(other.analyst != command.analyst for other in request.requesters)
        if not request.attempt and is_new and len(request.requesters) < MAX_REQUESTERS:
            self.policies.check_request(command, request)
            request.requesters.append(Requester(command.analyst, command.purpose))
            self._retry_request(request)
        return request

    def _retry_request(self, request: Request) -> None:
        self._unindex_request(request)
        refusal = None
        try:
            self._try_reserve_request(request)
        except Refused as error:
            refusal = error.refusal
        self._index_request(request)
        if refusal is not None:
            self._refuse_request(request, refusal)

    def _open_request(self, request: Request, command: Admit) -> None:
        analyst = request.requesters[0].analyst
        self._registry.check_roster_is_active(request.network_snapshot_id)
        if (
            self.open_counts[analyst] >= MAX_OPEN_REQUESTS_PER_ANALYST
            and not self._state.analysts[analyst].is_administrator
        ):
            detail = f"an analyst may have {MAX_OPEN_REQUESTS_PER_ANALYST} pending releases"
            raise Refused("rate_limited", detail)
        if len(self._state.requests) >= MAX_OPEN_REQUESTS or self._open_bytes >= MAX_OPEN_BYTES:
            raise Refused("unavailable", "the queue of pending releases is full")
        self.policies.check_request(command, request)
        if not self._try_reserve_request(request) and self._waiting_count >= MAX_WAITING_REQUESTS:
            raise Refused("unavailable", "too many releases wait for reserved budget")
        self.mechanisms.record_admission(request)
        self._state.requests[request.release_id] = request
        self._index_request(request)

    def _try_reserve_request(self, request: Request) -> bool:
        """Start an attempt if the request fits; raise `Refused` if it never can.

        A request that only reservations block waits. If it were refused, and those reservations
        were then refunded, fewer requests would succeed than fit.
        """
        self._registry.check_snapshots_are_live(request.network_snapshot_id)
        self.mechanisms.check_request(request)
        demand = self.ledger.get_demand(request)
        fits = self.check_budgets(request, demand)
        payer = self.select_payer(request, demand)
        if not fits or payer is None or self._state.datasets[request.dataset].is_settling:
            return False
        request.requesters = [payer]
        self._reserve_request(request, demand)
        return True

    def _reserve_request(self, request: Request, demand: Demand) -> None:
        request.attempt = allocate_attempt_number(self._state)
        dataset = self._state.datasets[request.dataset]
        dataset.attempt_count = request.attempt_index = dataset.attempt_count + 1
        self.ledger.reserve(request, demand)
        self._observer.on_reserved(request)

    def _readmit_request(self, old: Request) -> None:
        """Make a refunded request wait for a new attempt, as if its analyst had sent it again."""
        self._remove_request(old)
        request = self._state.requests[old.release_id] = replace(
            old, attempt=0, reserved_quota=0, supersedes=[], document_part_keys=[]
        )
        self._index_request(request)

    def _supersede_request(
        self, old: Request, network_snapshot_id: bytes, keeps_votes: bool
    ) -> None:
        definitions = self.mechanisms.rebind_definitions(old.definitions, network_snapshot_id)
        statistic_ids = list(map(get_statistic_id, definitions))
        amounts = [old.costs[get_statistic_id(definition)] for definition in old.definitions]
        costs = dict(zip(statistic_ids, amounts, strict=True))
        release_id = get_release_id(network_snapshot_id, statistic_ids)
        if old.attempt:
            self.ledger.refund(old)
        self._archive.put_release(old.release_id, Redirect(release_id))
        self._remove_request(old)
        request = Request(
            release_id, old.dataset, network_snapshot_id, definitions, costs, old.requesters
        )
        request.value_count, request.is_quota_per_site = old.value_count, old.is_quota_per_site
        self.mechanisms.record_admission(request)
        predecessors = [old]
        # Two requests that differed only in the dropped site's snapshot become one.
        if (existing_request := self._state.requests.get(release_id)) is not None:
            if existing_request.attempt:
                self.ledger.refund(existing_request)
                request.requesters = existing_request.requesters
            self._remove_request(existing_request)
            predecessors.append(existing_request)
        for predecessor in predecessors:
            request.idempotency_keys += predecessor.idempotency_keys
            if predecessor.attempt and (keeps_votes or predecessor is existing_request):
                request.supersedes += [*predecessor.supersedes, predecessor.attempt]
        if request.supersedes:
            # Unchecked, because sites may already have charged for it. Its sites are a subset of
            # each predecessor's, so it reserves no more budget or quota than was just refunded.
            self._reserve_request(request, self.ledger.get_demand(request))
        self._state.requests[release_id] = request
        self._index_request(request)

    def _charge_sites(self, request: Request, sites: tuple[str, ...]) -> None:
        """Record charges that only `sites` made, under a network snapshot of those sites alone."""
        network = self._archive.get_network(request.network_snapshot_id)
        snapshots = tuple(network.snapshots_by_site[site] for site in sites)
        partial_id = hash_fields("partial", request.network_snapshot_id, *map(str.encode, sites))
        # The empty dataset name keeps an analyst from pinning it.
        record = NetworkRecord("", network.record.roster_id, 0, sites, snapshots, ())
        self._archive.put_network(partial_id, record)
        self.ledger.charge(request, partial_id)
        self._add_to_catalogue(request, None, partial_id)

    def _add_to_catalogue(
        self, request: Request, release_id: bytes | None, network_snapshot_id: bytes
    ) -> int:
        number = self._state.catalogue_size
        self._state.catalogue_size += 1
        entry = CatalogueEntry(
            release_id, request.dataset, network_snapshot_id, request.definitions
        )
        self._archive.put_catalogue_entry(number, entry)
        return number

    def _refuse_request(self, request: Request, refusal: Refusal) -> None:
        if not request.is_legacy:
            refusal = add_earlier_release(self._archive, request, refusal)
        self._archive.put_refusal(request.release_id, refusal)
        for idempotency_id in request.idempotency_keys:
            self._archive.put_idempotency(idempotency_id, None)
        self._remove_request(request)

    def _remove_request(self, request: Request) -> None:
        del self._state.requests[request.release_id]
        for key in request.document_part_keys:
            self._archive.put_document_part(key, b"")  # Left by a leader that did not publish.
        self._unindex_request(request)
        self._observer.on_closed(request)

    def _index_request(self, request: Request) -> None:
        self._open_bytes += request.size_bytes
        self.open_counts[request.analyst] += 1
        self.open_network_counts[request.network_snapshot_id] += 1
        self._waiting_count += not request.attempt

    def _unindex_request(self, request: Request) -> None:
        self._open_bytes -= request.size_bytes
        self.open_counts[request.analyst] -= 1
        if not self.open_counts[request.analyst]:
            del self.open_counts[request.analyst]
        self.open_network_counts[request.network_snapshot_id] -= 1
        if not self.open_network_counts[request.network_snapshot_id]:
            del self.open_network_counts[request.network_snapshot_id]
        self._waiting_count -= not request.attempt
