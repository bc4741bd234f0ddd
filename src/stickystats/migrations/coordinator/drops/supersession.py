"""Ends or continues the open requests that need a dropped site. A drop never causes a new draw.

    undecided                        withdrawn, and refused with `roster_changed` at no cost
    decided, per site, a site stays  *superseded*: it continues at those sites, with the same draws
    any other decided one            *holds* the drop until it is published or abandoned

A pooled attempt's masks and noise depend on the roster, so it can have no successor. Its commits
cannot be refunded either: the dropped site could still commit, which would open the values.

The archive records the context in which a successor was canonicalized, so that a repeat on its new
network snapshot finds it.
"""

from collections.abc import Callable

from stickystats.migrations.coordinator.accounting.ledger import Ledger
from stickystats.migrations.coordinator.accounting.restrictions import create_restrictions
from stickystats.migrations.coordinator.admission.open_requests import OpenRequests
from stickystats.migrations.coordinator.admission.pooled import PooledMechanisms
from stickystats.migrations.coordinator.archive import Archive, Redirect, Saved
from stickystats.migrations.coordinator.drops.settlement import (
    add_unsettled_attempt,
    update_settling_flag,
)
from stickystats.migrations.coordinator.model import CoordinatorState, Request, describe_sites
from stickystats.migrations.coordinator.registry.datasets import Registry
from stickystats.migrations.coordinator.registry.returning_rosters import find_release_pin
from stickystats.migrations.coordinator.request_parts import (
    QuotaReservation,
    RecordedVotes,
    RequestForm,
)
from stickystats.migrations.protocol.messages import Refusal, Restriction, get_restricted_ids
from stickystats.query.identity import get_release_id, get_statistic_id
from stickystats.query.statistics.pooled import read_mechanism


class Supersession:
    def __init__(
        self,
        state: CoordinatorState,
        archive: Archive,
        registry: Registry,
        queue: OpenRequests,
        ledger: Ledger,
        mechanisms: PooledMechanisms,
        reserve_request: Callable[[Request], None],
        withdraw_request: Callable[[Request, Refusal], None],
    ) -> None:
        self._state = state
        self._archive = archive
        self._registry = registry
        self._queue = queue
        self._ledger = ledger
        self._mechanisms = mechanisms
        self._reserve_request = reserve_request
        self._withdraw_request = withdraw_request

    def needs_dropped_site(self, request: Request) -> bool:
        roster_id = self._state.datasets[request.dataset].roster_id
        return bool(self._list_lost_sites(request, roster_id))

    def list_holding_requests(self, roster_id: bytes) -> list[Request]:
        """Return the decided requests that the activation of the roster would end, oldest first."""
        name = self._archive.get_roster(roster_id).dataset
        requests = [
            request
            for request in self._queue.decided.values()
            if request.dataset == name and self._lacks_successor(request, roster_id)
        ]
        return sorted(requests, key=lambda request: request.sequence)

    def is_roster_held(self, roster_id: bytes) -> bool:
        return bool(self.list_holding_requests(roster_id))

    def decide_request(self, request: Request) -> bool:
        """Record that every site voted yes. Return False if `request` is withdrawn instead.

        Once a drop is approved, no further request may start to hold it, or it could wait forever.
        """
        dataset = self._state.datasets[request.dataset]
        if not request.is_decided and (dataset.is_draining or dataset.supersession_sweep):
            roster_id = dataset.proposed_roster_id if dataset.is_draining else dataset.roster_id
            assert roster_id is not None
            if self._lacks_successor(request, roster_id):
                sites = self._list_lost_sites(request, roster_id)
                self._withdraw_request(request, _create_refusal(request, sites))
        if request.withdrawal is None and not request.is_decided:
            self._queue.record_decision(request)
            self._ledger.payers.add_decision(request)
        return request.withdrawal is None

    def start_sweep(self, name: str) -> None:
        """Call when a roster of the dataset has become active."""
        dataset = self._state.datasets[name]
        dataset.supersession_sweep = self._queue.create_sweep()
        dataset.successor_roster_ids = dataset.transitional_roster_ids
        dataset.transitional_roster_ids = {}

    def continue_sweep(self, name: str) -> None:
        dataset = self._state.datasets[name]
        if (sweep := dataset.supersession_sweep) is None or not dataset.is_superseding:
            return
        requests = self._queue.advance_sweep(sweep, name, only_waiting=False)
        self._supersede_requests(name, requests, dataset.successor_roster_ids)
        if sweep.is_finished:
            dataset.supersession_sweep, dataset.successor_roster_ids = None, {}

    def _list_lost_sites(self, request: Request, roster_id: bytes) -> list[str]:
        """Return the sites for which `request` waits, and which the roster lacks."""
        sites = self._archive.get_network(request.network_snapshot_id).record.sites
        members = self._archive.get_roster(roster_id).site_names
        return sorted(set(sites).difference(members, request.dropped_sites))

    def _lacks_successor(self, request: Request, roster_id: bytes) -> bool:
        """Return whether `request` can neither finish nor be superseded under the roster."""
        if request.withdrawal or not (lost_sites := self._list_lost_sites(request, roster_id)):
            return False
        sites = self._archive.get_network(request.network_snapshot_id).record.sites
        return read_mechanism(request.definitions[0]) is not None or len(lost_sites) == len(sites)

    def _supersede_requests(
        self, name: str, requests: list[Request], successor_roster_ids: dict[bytes, bytes]
    ) -> None:
        roster_id = self._state.datasets[name].roster_id
        for request in requests:
            if not (lost_sites := self._list_lost_sites(request, roster_id)):
                continue
            is_abandoned = request.is_decided and self._lacks_successor(request, roster_id)
            if request.attempt:
                add_unsettled_attempt(
                    self._state, self._archive, request, lost_sites, is_abandoned=is_abandoned
                )
            if request.is_decided and not (request.withdrawal or is_abandoned):
                network = self._archive.get_network(request.network_snapshot_id)
                successor_id = successor_roster_ids.get(network.record.roster_id, roster_id)
                snapshots = network.snapshots_by_site
                version = network.record.schema_version if self._state.rules_version >= 3 else 1
                network_id = self._registry.create_network(name, successor_id, snapshots, version)
                assert network_id is not None
                self._supersede_request(request, network_id)
            else:
                request.dropped_sites += tuple(lost_sites)
                self._withdraw_request(request, _create_refusal(request, lost_sites))
        update_settling_flag(self._state, self._archive, name)

    def _supersede_request(self, old: Request, network_id: bytes) -> None:
        self._ledger.refund(old)
        request = self._create_successor(old, network_id)
        self._archive.put_redirect(old.release_id, Redirect(request.release_id))
        self._queue.remove_request(old)
        if isinstance(self._archive.get_release(request.release_id), Saved):
            return
        predecessors = [old]
        # Two requests that differed only in the dropped site's snapshot become one.
        if (existing := self._state.requests.get(request.release_id)) is not None:
            if existing.attempt:
                self._ledger.refund(existing)
                self._select_payer(request, old, existing)
            self._queue.remove_request(existing)
            predecessors.append(existing)
        for predecessor in predecessors:
            request.legacy.idempotency_keys += predecessor.legacy.idempotency_keys
            request.merge_requesters(predecessor)
            if predecessor.attempt:
                request.supersedes += [*predecessor.supersedes, predecessor.attempt]
                request.votes.signatures |= predecessor.votes.signatures
        # Unchecked, because sites may already have charged for it. Its sites are a subset of each
        # predecessor's, so it reserves no more budget or quota than was just refunded.
        self._reserve_request(request)
        self._queue.add_request(request)

    def _select_payer(self, successor: Request, old: Request, existing: Request) -> None:
        """Take the payers of `existing`, unless `old` was decided first.

        Later decisions name that analyst, who pays only while `successor` is first for the draw.
        """
        if existing.requesters[0].is_cancelled:
            return
        if self._state.rules_version >= 3 and existing.is_decided:
            sites = self._archive.get_network(successor.network_snapshot_id).record.sites
            count_first_draws = self._ledger.payers.count_first_draws
            if count_first_draws(old, sites) > count_first_draws(existing, sites):
                return
            successor.votes.earlier_payers = existing.votes.earlier_payers
        successor.requesters = existing.requesters

    def _create_successor(self, old: Request, network_id: bytes) -> Request:
        """Return the request with the statistics of `old`, and let a repeat find it."""
        request = Request(
            get_release_id(network_id, list(map(get_statistic_id, old.definitions))),
            old.dataset,
            network_id,
            old.definitions,
            old.costs,
            old.requesters,
            value_count=old.value_count,
            restrictions=self._keep_restrictions(old, network_id),
            is_decided=True,
            quota=QuotaReservation(is_per_site=old.quota.is_per_site),
            form=RequestForm(source=old.form.source),
            votes=RecordedVotes(earlier_payers=old.votes.earlier_payers),
        )
        archive = self._archive
        record = archive.get_network(old.network_snapshot_id).record
        schema_version = archive.get_network(network_id).record.schema_version
        if contexts := [
            context
            for context in (*archive.list_inherited_contexts(old.release_id), record.context)
            if old.form.has_margin or context[0] != schema_version
        ]:
            self._state.datasets[old.dataset].inherited_release_count += 1
            request.form.inherited_schema_version = (
                old.form.inherited_schema_version or record.schema_version
            )
            for identifier in (network_id, request.release_id):
                archive.add_inherited_contexts(identifier, contexts)
            if request.form.inherited_schema_version < schema_version:
                pin = find_release_pin(archive, old.release_id, old.network_snapshot_id)
                archive.put_superseded_pin(request.release_id, pin or old.network_snapshot_id)
        return request

    def _keep_restrictions(self, old: Request, network_id: bytes) -> tuple[Restriction, ...]:
        """Return those of the sites that have the same snapshot in `network_id`."""
        if not old.restrictions:
            return ()
        old_snapshots = self._archive.get_network(old.network_snapshot_id).snapshots_by_site
        return create_restrictions(
            {
                site: get_restricted_ids(old.restrictions, site)
                for site, snapshot in self._archive.get_network(
                    network_id
                ).snapshots_by_site.items()
                if old_snapshots.get(site) == snapshot
            }
        )


def _create_refusal(request: Request, lost_sites: list[str]) -> Refusal:
    outcome = (
        "the operator abandoned this release, and the sites that had committed keep their charge"
        if request.is_decided
        else "nothing was charged"
    )
    detail = (
        f"the roster change drops {describe_sites(lost_sites)}; {outcome}; send the request again "
        "to get an answer from the sites of the new roster"
    )
    return Refusal("roster_changed", detail, tuple(lost_sites))
