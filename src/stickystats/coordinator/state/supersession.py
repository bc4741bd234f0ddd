"""Moves the open requests that need a dropped site to the new roster.

An attempt *keeps its votes* if some of its sites stay. It continues with only those, and with its
definitions, costs and draws. The archive records the context in which it was canonicalized, so
that a repeat on its new network snapshot finds it.

Every other request *starts afresh*. One that has not started keeps the sites that stay. One with no
site left gets the active roster, and so does a pooled one, whose masks and noise depend on the
roster. If its canonical form can differ there, it stays *unresolved* until the leader has
canonicalized its sources again, outside `apply`, and has logged the result in a `ResolveRequest`.
"""

from collections.abc import Callable
from hashlib import sha256

from msgspec.structs import replace

from stickystats.coordinator.state.archive import Archive, Redirect, Saved
from stickystats.coordinator.state.commands import ResolveRequest
from stickystats.coordinator.state.ledger import Ledger
from stickystats.coordinator.state.model import CoordinatorState, Request
from stickystats.coordinator.state.open_requests import OpenRequests
from stickystats.coordinator.state.pooled import PooledMechanisms
from stickystats.coordinator.state.refusals import refuse_request
from stickystats.coordinator.state.registry import Registry
from stickystats.coordinator.state.settlement import add_unsettled_attempt, update_settling_flag
from stickystats.privacy.amounts import parse_amount
from stickystats.protocol.messages import Refusal
from stickystats.query.identity import get_release_id, get_statistic_id
from stickystats.query.pooled import read_mechanism

UNRESOLVABLE_REFUSAL = Refusal(
    "snapshot_retired",
    "the roster changed, and the request can have another canonical form on the current snapshot; "
    "send it again for that snapshot",
)


def get_source_digest(source: bytes) -> bytes:
    return sha256(source).digest()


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
    ) -> None:
        self._state = state
        self._archive = archive
        self._registry = registry
        self._queue = queue
        self._ledger = ledger
        self._mechanisms = mechanisms
        self._reserve_request = reserve_request

    def needs_dropped_site(self, request: Request) -> bool:
        network_id = request.target_network_id or request.network_snapshot_id
        roster = self._archive.get_roster(self._state.datasets[request.dataset].roster_id)
        sites = self._archive.get_network(network_id).record.sites
        return not set(roster.site_names).issuperset(sites)

    def start_sweep(self, name: str) -> None:
        """Call when a roster of the dataset has become active."""
        dataset = self._state.datasets[name]
        transitional_ids, dataset.transitional_roster_ids = dataset.transitional_roster_ids, {}
        if self._state.rules_version:
            dataset.supersession_sweep = self._queue.create_sweep()
            dataset.successor_roster_ids = transitional_ids
        else:
            requests = [item for item in self._state.requests.values() if item.dataset == name]
            self._supersede_requests(name, requests, transitional_ids)

    def continue_sweep(self, name: str) -> None:
        dataset = self._state.datasets[name]
        if (sweep := dataset.supersession_sweep) is None or not dataset.is_superseding:
            return
        requests = self._queue.advance_sweep(sweep, name, only_waiting=False)
        self._supersede_requests(name, requests, dataset.successor_roster_ids)
        if sweep.is_finished:
            dataset.supersession_sweep, dataset.successor_roster_ids = None, {}

    def resolve_request(self, command: ResolveRequest) -> None:
        """Ignore a `command` whose inputs have changed. The leader then makes another."""
        old, network_id = self._state.requests.get(command.release_id), command.network_snapshot_id
        if old is None or old.target_network_id != network_id or self.needs_dropped_site(old):
            return
        if tuple(map(get_source_digest, old.sources)) != command.source_digests:
            return
        for release_id, context in command.inherited_ids:
            if context in self._archive.list_inherited_contexts(release_id):
                # That release is open or saved, and answers every repeat on this snapshot.
                self._state.datasets[old.dataset].needs_retry = True
                inherited = replace(old, release_id=release_id)
                return self._replace_request(old, inherited, False, command.source_digests)
        if not command.definitions:
            return self._refuse_request(old)
        mechanism = read_mechanism(command.definitions[0])
        if mechanism not in (None, self._mechanisms.get_current(network_id)):
            return
        amounts = list(map(parse_amount, command.costs))
        request = _create_successor(old, network_id, command.definitions, amounts)
        request.value_count = command.value_count
        self._replace_request(old, request, False, command.source_digests)
        self._state.datasets[old.dataset].needs_retry = True

    def _supersede_requests(
        self, name: str, requests: list[Request], successor_roster_ids: dict[bytes, bytes]
    ) -> None:
        dataset = self._state.datasets[name]
        members = set(self._archive.get_roster(dataset.roster_id).site_names)
        for request in filter(self.needs_dropped_site, requests):
            old_id = request.target_network_id or request.network_snapshot_id
            network = self._archive.get_network(old_id)
            snapshots = network.snapshots_by_site
            is_pooled = read_mechanism(request.definitions[0]) is not None
            continuing_sites = set() if is_pooled else members
            if request.attempt:
                ending_sites = [site for site in snapshots if site not in continuing_sites]
                add_unsettled_attempt(self._state, self._archive, request, ending_sites)
            roster_id = dataset.roster_id
            keeps_sites = not continuing_sites.isdisjoint(snapshots)
            keeps_votes = bool(request.attempt) and keeps_sites
            if keeps_votes or (keeps_sites and self._state.rules_version):
                roster_id = successor_roster_ids.get(network.record.roster_id, roster_id)
            network_id = self._registry.create_network(name, roster_id, snapshots)
            assert network_id is not None
            self._supersede_request(request, network_id, keeps_votes)
        update_settling_flag(self._state, self._archive, name)

    def _supersede_request(self, old: Request, network_id: bytes, keeps_votes: bool) -> None:
        if old.attempt:
            self._ledger.refund(old)
        contexts = self._list_other_contexts(old, network_id, old.has_margin)
        if contexts and not keeps_votes:
            return self._defer_request(old, network_id)
        definitions = self._mechanisms.rebind_definitions(old.definitions, network_id)
        request = _create_successor(old, network_id, definitions, _list_amounts(old))
        if not old.sources and definitions == old.definitions:
            # Versions up to 0.5.0 did not log whether a request has a margin.
            contexts = self._list_other_contexts(old, network_id, has_margin=True)
        if contexts:
            record = self._archive.get_network(old.network_snapshot_id).record
            request.inherited_schema_version = old.inherited_schema_version or record.schema_version
            self._archive.add_inherited_contexts(network_id, contexts)
            self._archive.add_inherited_contexts(request.release_id, contexts)
        self._replace_request(old, request, keeps_votes, ())

    def _list_other_contexts(
        self, request: Request, network_id: bytes, has_margin: bool
    ) -> list[tuple[int, int]]:
        """Return the contexts of `request` whose canonical form can differ from the network's."""
        if not self._state.rules_version:
            return []
        record = self._archive.get_network(request.network_snapshot_id).record
        contexts = [*self._archive.list_inherited_contexts(request.release_id), record.context]
        schema_version = self._archive.get_network(network_id).record.schema_version
        return [item for item in contexts if has_margin or item[0] != schema_version]

    def _defer_request(self, old: Request, network_id: bytes) -> None:
        if not old.sources:
            return self._refuse_request(old)
        self._queue.remove_request(old)
        request = old.copy_without_attempt()
        request.target_network_id = network_id
        self._queue.add_request(request)

    def _refuse_request(self, request: Request) -> None:
        refuse_request(self._state, self._archive, self._queue, request, UNRESOLVABLE_REFUSAL)

    def _replace_request(
        self, old: Request, request: Request, keeps_votes: bool, source_digests: tuple[bytes, ...]
    ) -> None:
        self._archive.put_redirect(old.release_id, Redirect(request.release_id, source_digests))
        self._queue.remove_request(old)
        is_saved = isinstance(self._archive.get_release(request.release_id), Saved)
        if is_saved and self._state.rules_version:
            return
        self._mechanisms.record_admission(request)
        predecessors = [old]
        # Two requests that differed only in the dropped site's snapshot become one.
        if (existing := self._state.requests.get(request.release_id)) is not None:
            if self._state.rules_version and not keeps_votes:
                with self._queue.update_request(existing):
                    existing.idempotency_keys += old.idempotency_keys
                    return existing.merge_requesters(old)
            if existing.attempt:
                self._ledger.refund(existing)
                request.requesters = existing.requesters
            self._queue.remove_request(existing)
            predecessors.append(existing)
        for predecessor in predecessors:
            request.idempotency_keys += predecessor.idempotency_keys
            if self._state.rules_version:
                request.merge_requesters(predecessor)
            if predecessor.attempt and (keeps_votes or predecessor is existing):
                request.supersedes += [*predecessor.supersedes, predecessor.attempt]
                request.vote_signatures |= predecessor.vote_signatures
        if request.supersedes:
            # Unchecked, because sites may already have charged for it. Its sites are a subset of
            # each predecessor's, so it reserves no more budget or quota than was just refunded.
            self._reserve_request(request)
        self._queue.add_request(request)


def _list_amounts(request: Request) -> list[int]:
    return [request.costs[get_statistic_id(definition)] for definition in request.definitions]


def _create_successor(
    old: Request, network_id: bytes, definitions: tuple[bytes, ...], amounts: list[int]
) -> Request:
    statistic_ids = list(map(get_statistic_id, definitions))
    return Request(
        get_release_id(network_id, statistic_ids),
        old.dataset,
        network_id,
        definitions,
        dict(zip(statistic_ids, amounts, strict=True)),
        old.requesters,
        value_count=old.value_count,
        is_quota_per_site=old.is_quota_per_site,
        sources=old.sources,
    )
