"""Appends to the catalogue: published releases, and charges that belong to no document."""

from collections.abc import Callable

from stickystats.migrations.coordinator.accounting.budgets import SiteAmounts
from stickystats.migrations.coordinator.accounting.ledger import Ledger
from stickystats.migrations.coordinator.accounting.payers import is_quota_exempt
from stickystats.migrations.coordinator.accounting.restrictions import (
    Draws,
)
from stickystats.migrations.coordinator.admission.open_requests import OpenRequests
from stickystats.migrations.coordinator.admission.pooled import PooledMechanisms
from stickystats.migrations.coordinator.admission.saved_release_lookup import (
    has_later_release,
    index_release,
)
from stickystats.migrations.coordinator.archive import (
    Archive,
    CatalogueEntry,
    NetworkRecord,
    Saved,
)
from stickystats.migrations.coordinator.commands import (
    RecordSiteCharges,
    Refuse,
    SaveDocumentPart,
)
from stickystats.migrations.coordinator.model import (
    CoordinatorState,
    Request,
    Requester,
)
from stickystats.migrations.coordinator.registry.datasets import Registry
from stickystats.migrations.protocol.messages import Decision, ReleaseOrigin, Restriction
from stickystats.privacy.amounts import parse_amount
from stickystats.query.identity import hash_fields, list_drawn_ids


class Catalogue:
    def __init__(
        self,
        state: CoordinatorState,
        archive: Archive,
        registry: Registry,
        queue: OpenRequests,
        ledger: Ledger,
        mechanisms: PooledMechanisms,
        retry_waiting: Callable[[str], None],
    ) -> None:
        self._state = state
        self._archive = archive
        self._registry = registry
        self._queue = queue
        self._ledger = ledger
        self._mechanisms = mechanisms
        self._retry_waiting = retry_waiting

    def save_document_part(self, entry: SaveDocumentPart) -> None:
        request = self._state.requests.get(entry.release_id)
        if request is not None and request.attempt == entry.attempt:
            request.document_part_keys.append(entry.key)
            self._archive.put_document_part(entry.key, entry.content)

    def save_release(
        self,
        request: Request,
        document: bytes,
        part_keys: tuple[bytes, ...],
        is_latest: bool = True,
    ) -> None:
        number = self.add_entry(request, request.release_id, request.network_snapshot_id)
        self._archive.put_document(number, document)
        self._archive.put_release(request.release_id, Saved(number, part_keys))
        index_release(self._state, self._archive, request, is_latest)

    def add_entry(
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
        if self._state.rules_version >= 3:
            self._archive.extend_catalogue_digest(number, release_id)
        if release_id and request.form.source:
            self._archive.put_source(number, request.form.source)
        for site, time_ms in {"": request.votes.time_ms, **request.votes.site_times_ms}.items():
            if time_ms:
                requester = (request.analyst, request.requesters[0].purpose)
                origin = ReleaseOrigin(b"", request.attempt, time_ms, *requester)
                self._archive.put_origin(number, origin, site)
        return number

    def record_payers(self, decision: Decision) -> None:
        """Record whose quota has paid for the last catalogue entry, for a site's restore."""
        if self._state.rules_version >= 3:
            self._archive.put_payers(self._state.catalogue_size - 1, decision)

    def record_own_context(self, request: Request) -> None:
        """Rank a release from before a rollback with the recovered ones; see `prefers_own_form`."""
        if not self._archive.list_inherited_contexts(request.release_id):
            record = self._archive.get_network(request.network_snapshot_id).record
            self._archive.add_inherited_contexts(request.release_id, [record.context])

    def charge_sites(self, request: Request, entry: Refuse) -> None:
        """Record the charges of `entry.charged_sites`, under a network snapshot of those alone."""
        network_id = request.network_snapshot_id
        partial_id = self._archive.put_partial_network(network_id, entry.charged_sites)
        if is_quota_exempt(request):
            request.votes.earlier_payers = ()
            self._ledger.charge(request, partial_id)
        else:
            if not request.is_decided and self._state.rules_version >= 3:
                self._ledger.payers.add_decision(request)  # It follows every decided attempt.
            self._ledger.charge_with_quota(request, partial_id)
        self.add_entry(request, None, partial_id)
        self.record_payers(self._ledger.payers.create_decision(request))

    def add_finished_request(self, request: Request, document: bytes, decision: Decision) -> Draws:
        """Record commits that this log has no attempt for. Return the draws that this charges."""
        draws = self._ledger.charge_budgets(request)
        if not document:
            self.add_entry(request, None, request.network_snapshot_id)
        else:
            if (pending := self._state.requests.get(request.release_id)) is not None:
                if pending.attempt:
                    self._ledger.refund(pending)
                self._queue.remove_request(pending)
            if self._state.rules_version < 3:
                self._mechanisms.record_admission(request)
            elif pending is None:
                self._mechanisms.record_admission(request)
                self._queue.allocate_sequence()  # It is the order of that admission.
            is_late = self._state.rules_version >= 3 and has_later_release(self._archive, request)
            self.save_release(request, document, (), is_latest=not is_late)
        self.record_payers(decision)
        self._retry_waiting(request.dataset)
        return draws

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
            if self._ledger.charge_site(entry.dataset, statistic_id, network_id, cost)
        )
        if definitions := tuple(definitions_by_id[item] for item in new_ids):
            origin = entry.origin or ReleaseOrigin(b"")
            requesters = [Requester(origin.analyst, "")]
            request = Request(b"", entry.dataset, network_id, definitions, {}, requesters)
            request.votes.time_ms = origin.time_ms
            if entry.restricted_ids:
                request.restrictions = (Restriction((site,), new_ids),)
            if origin.analyst:
                amounts = SiteAmounts((site,), 0, {site: sum(costs[item] for item in new_ids)})
                self._ledger.quotas.add_charge(
                    origin.analyst, entry.dataset, dataset.roster_id, amounts
                )
            self.add_entry(request, None, network_id)
            self.record_payers(Decision(origin.analyst))
            self._retry_waiting(entry.dataset)

    def _defer_quota(self, request: Request) -> None:
        """Only version 0.6.0 did; see `legacy.ledger`."""
