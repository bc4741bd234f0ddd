"""Where the admission of versions up to 0.6.0 differs from the current one."""

from msgspec.structs import replace

from stickystats.migrations.coordinator.accounting.ledger import Demand
from stickystats.migrations.coordinator.admission.catalogue import Catalogue
from stickystats.migrations.coordinator.admission.command_checks import STALE_SCHEMA
from stickystats.migrations.coordinator.admission.idempotency import check_idempotency_key
from stickystats.migrations.coordinator.admission.payer_selection import describe_shortfall
from stickystats.migrations.coordinator.admission.refusals import QuotaExceeded
from stickystats.migrations.coordinator.admission.requests import Admission
from stickystats.migrations.coordinator.archive import (
    MAX_BYTES_WITHOUT_SOURCE,
    Archive,
    IdempotencyRecord,
    Saved,
    get_idempotency_id,
)
from stickystats.migrations.coordinator.commands import Admit, Readmit, Refuse
from stickystats.migrations.coordinator.drops.redirects import MissingTarget
from stickystats.migrations.coordinator.legacy.ledger import LegacyLedger
from stickystats.migrations.coordinator.legacy.lost_rosters import has_lost_outcome
from stickystats.migrations.coordinator.legacy.rollback import (
    confirm_requesters,
    get_max_amount,
    is_report_missing,
)
from stickystats.migrations.coordinator.legacy.sources import (
    MAX_SOURCES,
    UNSTORED_SOURCE,
    merge_requests,
)
from stickystats.migrations.coordinator.legacy.supersession import (
    UNRESOLVABLE_REFUSAL,
    LegacySupersession,
)
from stickystats.migrations.coordinator.model import (
    Refused,
    Request,
    Requester,
    get_source_digest,
)
from stickystats.migrations.coordinator.request_parts import Senders

# The limits under `rules_version` 0. The last two are per request.
LEGACY_MAX_WAITING_REQUESTS = 1024
LEGACY_MAX_REQUESTERS = 256
LEGACY_MAX_IDEMPOTENCY_KEYS = 4096
UNRECOVERED_CHARGES_DETAIL = (
    ", but releases that the coordinator's rollback lost may have spent that; send the request "
    "again once the stewards have run `stickystats cluster reconcile --repair`"
)


class LegacyCatalogue(Catalogue):
    _ledger: LegacyLedger

    def charge_sites(self, request: Request, entry: Refuse) -> None:
        if isinstance(entry, Readmit) and self._state.rules_version:
            return super().charge_sites(request, entry)
        network_id = request.network_snapshot_id
        partial_id = self._archive.put_partial_network(network_id, entry.charged_sites)
        self._ledger.defer_quota(request, partial_id)
        self._ledger.charge(request, partial_id)
        self.add_entry(request, None, partial_id)

    def _defer_quota(self, request: Request) -> None:
        self._ledger.defer_quota(request, request.network_snapshot_id)

    def add_entry(
        self, request: Request, release_id: bytes | None, network_snapshot_id: bytes
    ) -> int:
        number = super().add_entry(request, release_id, network_snapshot_id)
        if release_id and request.legacy.sources and request.size_bytes > MAX_BYTES_WITHOUT_SOURCE:
            self._archive.put_source(number, min(sorted(request.legacy.sources), key=len))
        return number


class LegacyAdmission(Admission):
    _catalogue_class = LegacyCatalogue
    _supersession_class = LegacySupersession
    _ledger_class = LegacyLedger
    supersession: LegacySupersession
    ledger: LegacyLedger

    def create_request(self, command: Admit, network_snapshot_id: bytes) -> Request:
        digest = command.source_digest or get_source_digest(command.source)
        current_command = replace(command, source=b"", source_digest=digest)
        request = super().create_request(current_command, network_snapshot_id)
        request.legacy.rollback_id = self._state.rollback_id
        if command.is_provisional or self._state.cold_start is not None:
            request.requesters = [
                Requester(command.analyst, command.purpose, request.legacy.rollback_id)
            ]
        if command.source:
            request.legacy.sources = {command.source: command.analyst}
            request.legacy.senders = {digest: Senders((command.analyst,))}
        return request

    def admit(self, command: Admit) -> bytes:
        """Return the id of the release, which is now saved or open, or raise `Refused`."""
        network_id = self.checks.check_command(command)
        new_key = check_idempotency_key(self._archive, command)
        try:
            request = self.create_request(command, network_id)
        except MissingTarget as error:
            is_current = network_id == self._state.datasets[command.dataset].network_snapshot_id
            if command.is_redirect_checked or is_current or not error.redirect.network_snapshot_id:
                raise Refused(UNRESOLVABLE_REFUSAL.code, UNRESOLVABLE_REFUSAL.detail) from None
            # The redirect was logged after `command` was built, and may answer it too.
            raise Refused(STALE_SCHEMA, "the release moved to a new roster meanwhile") from None
        release_id, key_group = request.release_id, 0
        if not isinstance(self._archive.get_release(release_id), Saved):
            if release_id in self._state.requests and not self._state.rules_version:
                request = self._join_legacy_request(self._state.requests[release_id], command)
            else:
                request = self._join_or_open_request(request, command)
            if new_key is not None and not self._state.rules_version:
                request.legacy.idempotency_keys.append(new_key[0])
            elif release_id not in self._state.requests:
                move_redirected_key(self._archive, command, None)
                return release_id  # It is refused, so it binds no key.
            elif new_key is not None or command.redirected_key is not None:
                key_group = self._assign_source_key_group(request, command.source)
        move_redirected_key(self._archive, command, key_group)
        if new_key is not None:
            record = IdempotencyRecord(new_key[1], network_id, key_group)
            self._archive.put_idempotency(new_key[0], record)
        return release_id

    def save_recovered_release(self, request: Request, document: bytes, attempt: int) -> None:
        """Save a release that every site had committed in `attempt`, and that a rollback lost."""
        pending = self._state.requests.get(request.release_id)
        if pending is not None and has_lost_outcome(self._state, self._archive, pending):
            if pending.attempt:
                self.ledger.refund(pending)
            self.queue.remove_request(pending)
        is_saved = isinstance(self._archive.get_release(request.release_id), Saved)
        if not is_saved and request.release_id not in self._state.requests:
            self.ledger.charge_deferred_quota(request, attempt)
            self.ledger.charge_unreserved_request(request)
            self.mechanisms.record_admission(request)
            self.catalogue.save_release(request, document, ())
            self._archive.rebind_key_groups(request.release_id)
            self._archive.add_recovered_network_id(request.dataset, request.network_snapshot_id)
            self.retry_waiting(request.dataset)

    def retry_waiting(self, dataset_name: str | None = None) -> None:
        if self._state.rules_version:
            super().retry_waiting(dataset_name)
        elif self.queue.waiting_count:
            for request in [item for item in self._state.requests.values() if not item.attempt]:
                self.retry_request(request)

    def select_payer(self, request: Request, demand: Demand) -> Requester | None:
        """Return the first requester whose quota fits now. Raise `Refused` if none ever can."""
        quotas, dataset, shortfalls = self.ledger.quotas, request.dataset, []
        roster_id = self._archive.get_network(request.network_snapshot_id).record.roster_id
        sites = demand.quota.sites
        is_unreported = is_report_missing(self._state, sites)
        max_lost = get_max_amount(self._state.unrecovered_charges, dataset, sites)
        min_lost = get_max_amount(self._state.min_unrecovered_charges, dataset, sites)
        for requester in request.requesters:
            analyst = requester.analyst
            total = quotas.get_total(analyst, dataset)
            if total is None or not demand.quota.get_maximum():
                return requester
            charged, cost = quotas.find_tightest_site(analyst, dataset, roster_id, demand.quota)
            deferred = self.ledger.get_deferred_amount(analyst, dataset, roster_id, demand.quota)
            remaining = total - charged - deferred
            reserved = quotas.get_account(analyst, dataset).reserved
            if cost <= remaining - reserved - max_lost and not is_unreported:
                return requester
            if cost > remaining - (0 if is_unreported else min_lost):
                shortfalls.append((max(0, remaining), cost, analyst))
        if len(shortfalls) < len(request.requesters):
            return None
        raise QuotaExceeded(
            {
                analyst: self._describe_shortfall(dataset, remaining, cost)
                for remaining, cost, analyst in sorted(shortfalls, reverse=True)
            }
        )

    def _describe_shortfall(self, dataset: str, remaining: int, cost: int) -> str:
        suffix = UNRECOVERED_CHARGES_DETAIL if cost <= remaining else ""
        return describe_shortfall(self._state, dataset, remaining, cost) + suffix

    def _confirm_request(self, request: Request) -> bool:
        if all(item.rollback_id is None for item in request.requesters):
            return True
        sites = self._archive.get_network(request.network_snapshot_id).record.sites
        return confirm_requesters(self._state, request, sites)

    def _assign_source_key_group(self, request: Request, source: bytes) -> int:
        """Each source has its own group, since a drop can make it a separate request."""
        if not request.legacy.senders:
            request.delivery.key_groups = request.delivery.key_groups or [request.sequence]
            return request.delivery.key_groups[0]
        digest = get_source_digest(source) if source in request.legacy.sources else UNSTORED_SOURCE
        if not request.legacy.senders[digest].key_groups:
            key_group = self.queue.allocate_sequence()
            request.delivery.key_groups = [*request.delivery.key_groups, key_group]
            request.legacy.senders[digest] |= Senders(key_groups=(key_group,))
        return request.legacy.senders[digest].key_groups[0]

    def _release_key(self, command: Admit, existing: Request | None) -> None:
        move_redirected_key(self._archive, command, None)
        if self._state.rules_version:
            super()._release_key(command, existing)

    def _merge_request(self, request: Request, equal: Request, command: Admit) -> None:
        analyst = command.analyst
        is_new_source = command.source and command.source not in request.legacy.sources
        has_space = self.queue.has_space(analyst, len(command.source))
        if is_new_source and not (has_space and len(request.legacy.sources) < MAX_SOURCES):
            equal.legacy.sources, equal.legacy.senders = {}, {UNSTORED_SOURCE: Senders((analyst,))}
        key_id = get_idempotency_id(analyst, command.idempotency_key or "")
        is_only_key = (
            request.legacy.idempotency_keys == [key_id] and not request.delivery.key_groups
        )
        with self.queue.update_request(request):
            if is_only_key and not request.legacy.sources and len(request.requesters) == 1:
                # This retry shows the source that version 0.5.0 did not log.
                request.legacy.sources, request.legacy.senders = (
                    equal.legacy.sources,
                    equal.legacy.senders,
                )
            merge_requests(request, equal)

    def _join_legacy_request(self, request: Request, command: Admit) -> Request:
        if len(request.legacy.idempotency_keys) >= LEGACY_MAX_IDEMPOTENCY_KEYS:
            raise Refused("rate_limited", "too many equal requests are pending; poll its id")
        is_new = all(other.analyst != command.analyst for other in request.requesters)
        if not request.attempt and is_new and len(request.requesters) < LEGACY_MAX_REQUESTERS:
            self.policies.check_request(command, request)
            with self.queue.update_request(request):
                request.requesters.append(Requester(command.analyst, command.purpose))
            self.retry_request(request)
        return request

    def retry_request(self, request: Request) -> None:
        if not request.legacy.target_network_id:
            super().retry_request(request)

    def _reserve_new_request(self, request: Request) -> None:
        is_full = self.queue.waiting_count >= LEGACY_MAX_WAITING_REQUESTS
        if not self._try_reserve_request(request) and is_full and not self._state.rules_version:
            raise Refused("unavailable", "too many releases wait for reserved budget")


def move_redirected_key(archive: Archive, command: Admit, key_group: int | None) -> None:
    """Move `command.redirected_key` to `key_group`, or release it if that is `None`."""
    if command.redirected_key is None:
        return
    idempotency_id = get_idempotency_id(command.analyst, command.redirected_key)
    if (record := archive.get_idempotency(idempotency_id)) is not None:
        moved = None if key_group is None else replace(record, key_group=key_group)
        archive.put_idempotency(idempotency_id, moved)
