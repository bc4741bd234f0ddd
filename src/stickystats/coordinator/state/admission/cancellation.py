"""Cancels analysts' requests for an undecided release.

Sites have judged and logged the payer of an attempt. So if the payer cancels, the attempt is
withdrawn, and the remaining requesters get a new one once every site has acknowledged the abort.

While a gate is closed, lost entries can have decided the release. A cancellation is then refused,
and a revocation's sweep of that dataset pauses. One that a repair has recovered is *deferred* until
the epoch's sweep.
"""

from collections.abc import Callable, Collection, Mapping

from msgspec.structs import replace

from stickystats.coordinator.state.admission.gate import Gate
from stickystats.coordinator.state.admission.open_requests import OpenRequests
from stickystats.coordinator.state.archive import Archive, RefusedRelease, Saved, Unpublished
from stickystats.coordinator.state.commands import CancelRelease
from stickystats.coordinator.state.model import CoordinatorState, Refused, Request, Sweep
from stickystats.protocol.messages import (
    SHORT_DIGEST_BYTES,
    Cancellation,
    Refusal,
    append_cancellations,
)
from stickystats.query.identity import hash_fields

CANCELLED_REFUSAL = Refusal(
    "cancelled", "the request was cancelled at no cost; it can be sent again"
)
DECIDED_DETAIL = "every site has accepted the release, so it is charged and cannot be cancelled"


class Cancellations:
    def __init__(
        self,
        state: CoordinatorState,
        archive: Archive,
        queue: OpenRequests,
        gate: Gate,
        withdraw_request: Callable[[Request, Refusal], None],
    ) -> None:
        self._state = state
        self._archive = archive
        self._queue = queue
        self._gate = gate
        self._withdraw_request = withdraw_request

    def check_gate(self, release_id: bytes) -> None:
        """Raise `Refused` if the outcome of a cancellation could depend on lost entries."""
        if (request := self._state.requests.get(release_id)) is not None:
            self._gate.check_dataset(request.dataset)
        elif (release := self._archive.get_release(release_id)) is None:
            self._gate.check_unknown_release()
        elif not isinstance(release, Saved | Unpublished):
            self._gate.check_all_datasets()

    def list_confirming_sites(self, release_id: bytes) -> Collection[str]:
        """Return the sites whose reports a request for the release awaits after a cold start."""
        state, archive = self._state, self._archive
        if (request := state.requests.get(release_id)) is not None:
            return archive.get_network(request.network_snapshot_id).record.sites
        if not isinstance(release := archive.get_release(release_id), RefusedRelease):
            return list(state.sites)
        names = [release.dataset] if release.dataset else state.datasets  # Empty in older records.
        rosters = [archive.get_roster(state.datasets[name].roster_id) for name in names]
        return [site for site in state.sites if any(site in item.site_names for item in rosters)]

    def cancel_release(self, command: CancelRelease) -> None:
        """Raise `Refused` unless the analyst no longer has a pending request for the release."""
        analyst, release_id = command.analyst, command.release_id
        self.check_gate(release_id)
        request = self._state.requests.get(release_id) or self._archive.get_release(release_id)
        if request is None:
            raise Refused("not_found", f"there is no release {release_id.hex()}")
        is_administrator = self._state.analysts[analyst].is_administrator
        if isinstance(request, RefusedRelease) and not request.refusal.is_charged:
            names = self._cancel_aborted_request(release_id, request, analyst, is_administrator)
            self._record_cancellations(request.dataset, release_id, names, {})
            return
        if not isinstance(request, Request) or request.is_decided:
            raise Refused("already_decided", DECIDED_DETAIL)
        analysts = {item.analyst for item in request.active_requesters}
        if analysts and not is_administrator:
            refused_analysts = self._archive.list_refused_requesters(release_id)
            if analyst not in {*analysts, *request.delivery.personal_refusals, *refused_analysts}:
                raise Refused("forbidden", f"analyst {analyst!r} has not requested this release")
            analysts &= {analyst}
        self._cancel_requesters(request, analysts)
        self._release_keys(request, [analyst])  # Also after a personal refusal.
        analysts.update(self._cancel_earlier_request(release_id, analyst, is_administrator))
        call_ids = request.delivery.call_ids
        self._record_cancellations(request.dataset, release_id, sorted(analysts), call_ids)

    def recover_cancellation(self, cancellation: Cancellation, aborted_refusal: Refusal) -> None:
        """Repeat a lost cancellation. The release's other lost requesters get `aborted_refusal`."""
        release_id, analyst = cancellation.release_id, cancellation.analyst
        self._append_cancellation(cancellation)
        if (request := self._state.requests.get(release_id)) is not None:
            if self._state.datasets[request.dataset].is_open:
                return  # The request was admitted or decided since the epoch.
            self._record_recoverable_keys(release_id, analyst, request)
            with self._queue.update_request(request):
                self._defer_cancellations(request, [analyst])
            return  # Its keys stay bound, because lost entries can have sent them again.
        release = self._archive.get_release(release_id) or RefusedRelease(aborted_refusal)
        if isinstance(release, RefusedRelease) and release.is_retryable:
            requesters = tuple(dict.fromkeys([*release.requesters, analyst]))
            release = replace(release, requesters=requesters, dataset=cancellation.dataset)
            self._record_recoverable_keys(release_id, analyst, None)
            self._cancel_aborted_request(release_id, release, analyst, is_administrator=False)

    def apply_recovered_cancellations(self, request: Request) -> None:
        """Call when every member has reported, and so the undecided `request` must be aborted."""
        if names := request.delivery.deferred_cancellations:
            with self._queue.update_request(request):
                request.delivery.personal_refusals |= dict.fromkeys(names, CANCELLED_REFUSAL)
                self._remove_requesters(request, names)

    def assign_key_group(self, request: Request, analyst: str) -> int:
        """Return the group for a key of `analyst`, which that analyst's cancellation releases."""
        if analyst not in request.delivery.key_groups_by_analyst:
            key_group = request.delivery.key_groups_by_analyst[analyst] = (
                self._queue.allocate_sequence()
            )
            request.delivery.key_groups = [*request.delivery.key_groups, key_group]
        return request.delivery.key_groups_by_analyst[analyst]

    def start_revocation_sweep(self, analyst: str) -> None:
        for name in self._queue.list_analyst_datasets(analyst):
            self._state.datasets[name].revocation_sweeps[analyst] = self._queue.create_sweep()

    def can_continue_revocation_sweeps(self) -> bool:
        return bool(self._list_running_sweeps())

    def continue_revocation_sweeps(self, *, only_new: bool) -> None:
        """Take one step of one sweep per dataset. `only_new` is as in `sweeps.continue_sweeps`."""
        for dataset, sweeps in self._list_running_sweeps():
            for analyst, sweep in sweeps.items():
                if only_new and sweep.next_sequence:
                    continue
                sweep.last_sequence = self._state.last_request_sequence  # A readmission renumbers.
                for request in self._queue.advance_analyst_sweep(sweep, analyst):
                    if request.dataset == dataset:
                        self._cancel_requesters(request, [analyst])
                if sweep.is_finished:
                    del sweeps[analyst]
                break

    def apply_revocations(self, request: Request) -> None:
        """Cancel for the analysts whose revocation's sweep has not reached `request`."""
        if analysts := self._state.list_revoked_requesters(request.dataset):
            self._cancel_requesters(request, analysts)

    def _record_recoverable_keys(
        self, release_id: bytes, analyst: str, request: Request | None
    ) -> None:
        """Lost entries can have sent a cancelled key again, so a recovered commit rebinds it."""
        archive = self._archive
        named_groups = archive.list_aborted_key_groups(release_id)
        groups = [item for item, name in named_groups if name == analyst]
        groups = list(filter(archive.is_key_group_aborted, groups))
        if request is not None:
            owners = {item: name for name, item in request.delivery.key_groups_by_analyst.items()}
            groups += [
                it for it in request.delivery.key_groups if owners.get(it) in (None, analyst)
            ]
            if key_group := request.delivery.key_groups_by_analyst.get(analyst):
                # For a later cancellation, as in `refuse_request`.
                archive.put_aborted_key_groups(release_id, [*named_groups, (key_group, analyst)])
        if groups:
            archive.add_recoverable_key_groups(release_id, groups)

    def _list_running_sweeps(self) -> list[tuple[str, dict[str, Sweep]]]:
        """Return them by dataset."""
        return [
            (name, dataset.revocation_sweeps)
            for name, dataset in self._state.datasets.items()
            if dataset.revocation_sweeps and not self._gate.awaits_sites(name)
        ]

    def _record_cancellations(
        self,
        dataset: str,
        release_id: bytes,
        analysts: list[str],
        call_ids: Mapping[str, tuple[bytes, ...]],
    ) -> None:
        position = (self._state.log_chain_hash, self._state.log_sequence.to_bytes(8))
        last_attempt = self._state.last_attempt
        for analyst in analysts:
            digest = hash_fields("cancellation", *position, analyst.encode())
            fields = (dataset, release_id, analyst, call_ids.get(analyst, ()), last_attempt)
            self._append_cancellation(Cancellation(digest[:SHORT_DIGEST_BYTES], 0, *fields))

    def _append_cancellation(self, cancellation: Cancellation) -> None:
        self._archive.put_cancellation(cancellation)
        cancellation = replace(cancellation, log_sequence=self._state.log_sequence, signature=b"")
        append_cancellations(self._state.cancellations, [cancellation])

    def _cancel_earlier_request(
        self, release_id: bytes, analyst: str, is_administrator: bool
    ) -> list[str]:
        """As `_cancel_aborted_request`, while a later request for the release is open."""
        if not isinstance(release := self._archive.get_release(release_id), RefusedRelease):
            return []
        return self._cancel_aborted_request(release_id, release, analyst, is_administrator)

    def _cancel_aborted_request(
        self, release_id: bytes, release: RefusedRelease, analyst: str, is_administrator: bool
    ) -> list[str]:
        """Make a retryable refusal final and release its keys. Return the affected requesters."""
        if not release.is_retryable or release.refusal.is_charged:
            return []
        if is_administrator:
            items = release.personal_refusals.items()
            refusals = {name: item for name, item in items if item.code != "unavailable"}
            release = replace(release, refusal=CANCELLED_REFUSAL, personal_refusals=refusals)
            self._archive.put_release(release_id, release)
        elif analyst in release.requesters:
            refusals = release.personal_refusals | {analyst: CANCELLED_REFUSAL}
            self._archive.put_release(release_id, replace(release, personal_refusals=refusals))
        for key_group, name in self._archive.list_aborted_key_groups(release_id):
            if is_administrator or name == analyst:
                self._archive.release_key_group(key_group)
        return [name for name in release.requesters if is_administrator or name == analyst]

    def _cancel_requesters(self, request: Request, analysts: Collection[str]) -> None:
        names = [item.analyst for item in request.active_requesters if item.analyst in analysts]
        if not names or request.is_decided:
            return
        with self._queue.update_request(request):
            request.delivery.personal_refusals |= dict.fromkeys(names, CANCELLED_REFUSAL)
            self._remove_requesters(request, analysts)
        self._state.datasets[request.dataset].needs_retry = True
        if request.requesters[0].is_cancelled:
            self._withdraw_request(request, CANCELLED_REFUSAL)

    def _defer_cancellations(self, request: Request, names: list[str]) -> None:
        deferred_names = dict.fromkeys([*request.delivery.deferred_cancellations, *names])
        request.delivery.deferred_cancellations = tuple(deferred_names)

    def _remove_requesters(self, request: Request, analysts: Collection[str]) -> None:
        payer, *others = request.requesters
        others = [item for item in others if item.analyst not in analysts]
        if payer.analyst not in analysts:
            request.requesters = [payer, *others]
        elif others and not request.attempt:
            request.requesters = others
        else:
            request.requesters = [replace(payer, is_cancelled=True), *others]
        self._release_keys(request, analysts)

    def _release_keys(self, request: Request, analysts: Collection[str]) -> None:
        groups = request.delivery.key_groups_by_analyst
        released = set(request.delivery.key_groups)
        if request.active_requesters:
            released = {groups[name] for name in analysts if name in groups}
        for key_group in sorted(released):
            self._archive.release_key_group(key_group)
        request.delivery.key_groups = [
            item for item in request.delivery.key_groups if item not in released
        ]
        request.delivery.key_groups_by_analyst = {
            name: item for name, item in groups.items() if item not in released
        }
