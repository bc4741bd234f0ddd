"""How versions up to 0.6.0 moved the open requests that need a dropped site to the new roster.

An attempt *keeps its votes* if some of its sites stay. It continues with only those, and with its
definitions, costs and draws. The archive records the context in which it was canonicalized, so
that a repeat on its new network snapshot finds it.

Every other request *starts afresh*. One that has not started keeps the sites that stay. One with no
site left gets the active roster, and so does a pooled one, whose masks and noise depend on the
roster. If its canonical form can differ there, it stays *unresolved* until the leader has
canonicalized its sources again, outside `apply`, and has logged the result in a `ResolveRequest`.
Sources that are no longer equivalent then become separate requests.
"""

from stickystats.migrations.coordinator.accounting.restrictions import (
    assign_restrictions,
    list_older_schemas,
    select_statistic,
)
from stickystats.migrations.coordinator.admission.refusals import refuse_request
from stickystats.migrations.coordinator.archive import Redirect, Saved
from stickystats.migrations.coordinator.commands import ResolvedForm, ResolveRequest
from stickystats.migrations.coordinator.drops.settlement import (
    add_unsettled_attempt,
    update_settling_flag,
)
from stickystats.migrations.coordinator.drops.supersession import Supersession
from stickystats.migrations.coordinator.legacy.lost_rosters import (
    has_lost_outcome,
    is_replacement_recovered,
    list_successor_network_ids,
)
from stickystats.migrations.coordinator.legacy.sources import (
    UNSTORED_SOURCE,
    create_redirect,
    merge_requests,
    select_sources,
)
from stickystats.migrations.coordinator.model import (
    Request,
    get_source_digest,
)
from stickystats.migrations.coordinator.request_parts import LegacyFields, QuotaReservation, Senders
from stickystats.migrations.protocol.messages import Refusal
from stickystats.privacy.amounts import parse_amount
from stickystats.query.identity import get_release_id, get_statistic_id
from stickystats.query.statistics.pooled import read_mechanism
from stickystats.query.statistics.restriction import has_category

UNRESOLVABLE_REFUSAL = Refusal(
    "snapshot_retired",
    "the roster changed, and the request can have another canonical form on the current snapshot; "
    "send it again for that snapshot",
)


class LegacySupersession(Supersession):
    def needs_dropped_site(self, request: Request) -> bool:
        """A drop that a rollback lost counts even if the site has returned since."""
        network_id = request.legacy.target_network_id or request.network_snapshot_id
        roster = self._archive.get_roster(self._state.datasets[request.dataset].roster_id)
        sites = self._archive.get_network(network_id).record.sites
        return not set(roster.site_names).issuperset(sites) or (
            has_lost_outcome(self._state, self._archive, request)
            and bool(list_successor_network_ids(self._archive, request))
        )

    def is_roster_held(self, roster_id: bytes) -> bool:
        """Return whether the activation of the roster would supersede a pooled attempt."""
        roster = self._archive.get_roster(roster_id)
        return any(
            read_mechanism(request.definitions[0]) and self._list_lost_sites(request, roster_id)
            for request in self._state.requests.values()
            if request.attempt and request.dataset == roster.dataset
        )

    def decide_request(self, request: Request) -> bool:
        return True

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

    def resolve_request(self, command: ResolveRequest) -> None:
        """Ignore a `command` whose inputs have changed. The leader then makes another."""
        old, network_id = self._state.requests.get(command.release_id), command.network_snapshot_id
        if (
            old is None
            or old.legacy.target_network_id != network_id
            or self.needs_dropped_site(old)
        ):
            return
        forms = (command, *command.other_forms)
        digests = {digest for form in forms for digest in form.source_digests}
        mechanisms = {read_mechanism(form.definitions[0]) for form in forms if form.definitions}
        is_current = mechanisms <= {None, self._mechanisms.get_current(network_id)}
        if digests != set(map(get_source_digest, old.legacy.sources)) or not is_current:
            return
        parts = [(select_sources(old, form.source_digests), form) for form in forms]
        successors = [
            (part, request)
            for part, form in parts
            if part.requesters and (request := self._resolve_form(part, form))
        ]
        if not successors:
            return self._refuse_request(old)
        self._queue.remove_request(old)
        if (unstored := old.legacy.senders.get(UNSTORED_SOURCE)) is not None:
            first_part = successors[0][0]  # Their keys stay bound unless this part is refused.
            first_part.legacy.senders[UNSTORED_SOURCE] = unstored
            first_part.delivery.key_groups += unstored.key_groups
        targets: dict[bytes, bytes] = {}
        ended_groups = set(old.delivery.key_groups)
        for part, request in successors:
            targets |= dict.fromkeys(
                map(get_source_digest, part.legacy.sources), request.release_id
            )
            ended_groups.difference_update(part.delivery.key_groups)
            self._add_legacy_successor(part, request, keeps_votes=False)
        for key_group in sorted(ended_groups):
            self._archive.release_key_group(key_group)
        old.legacy.target_network_id = successors[0][1].legacy.target_network_id or network_id
        self._archive.put_redirect(old.release_id, create_redirect(old, targets))
        self._state.datasets[old.dataset].needs_retry = True

    def _resolve_form(self, old: Request, form: ResolvedForm) -> Request | None:
        network_id = form.network_snapshot_id
        for release_id in form.recovered_ids:
            if isinstance(saved := self._archive.get_release(release_id), Saved):
                saved_id = self._archive.get_catalogue_entry(saved.number).network_snapshot_id
                request = old.copy(release_id=release_id)
                request.legacy.target_network_id = saved_id
                return request
        for release_id, context in form.inherited_ids:
            if context in self._archive.list_inherited_contexts(release_id):
                # That release is open or saved, and answers every repeat on this snapshot.
                return old.copy(release_id=release_id)
        if not form.definitions:
            return None
        amounts = list(map(parse_amount, form.costs))
        request = _create_successor(old, network_id, form.definitions, amounts)
        request.value_count = form.value_count
        request.restrictions = assign_restrictions(
            self._registry, self._archive.get_network(network_id), dict(form.restricted_ids)
        )
        if self._replaces_shared_draw(old, request):
            return self._keep_definitions(old, network_id)
        return request

    def _replaces_shared_draw(self, old: Request, request: Request) -> bool:
        """Return whether a margin's new cost would make a site draw again what it has paid for.

        With fewer sites, the old cost meets the margin too.
        """
        old_network, network = (
            self._archive.get_network(item.network_snapshot_id) for item in (old, request)
        )
        if (
            read_mechanism(old.definitions[0])
            or old_network.record.schema_version < network.record.schema_version
            or network.snapshots_by_site.items() - old_network.snapshots_by_site.items()
            or request.release_id in self._state.requests
            or isinstance(self._archive.get_release(request.release_id), Saved)
        ):
            return False
        kept = old.copy(network_snapshot_id=request.network_snapshot_id)
        kept.restrictions = self._keep_restrictions(old, request.network_snapshot_id)
        amounts = _list_amounts(request)
        return any(
            self._ledger.has_shared_draw(select_statistic(kept, index))
            for index, old_amount in enumerate(_list_amounts(old))
            if old_amount != amounts[index]
        )

    def _supersede_requests(
        self, name: str, requests: list[Request], successor_roster_ids: dict[bytes, bytes]
    ) -> None:
        dataset = self._state.datasets[name]
        members = set(self._archive.get_roster(dataset.roster_id).site_names)
        for request in filter(self.needs_dropped_site, requests):
            old_id = request.legacy.target_network_id or request.network_snapshot_id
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
            self._move_request(request, network_id, keeps_votes)
        update_settling_flag(self._state, self._archive, name)

    def _move_request(self, old: Request, network_id: bytes, keeps_votes: bool) -> None:
        is_lost = has_lost_outcome(self._state, self._archive, old)
        if is_lost := is_lost or is_replacement_recovered(self._state, self._archive, old):
            old.legacy.requires_charged_draws = True
            self._archive.add_recoverable_key_groups(old.release_id, old.delivery.key_groups)
            if keeps_votes:
                network_id = self._find_recovered_network(old) or network_id
        if old.attempt:
            self._ledger.refund(old)
        contexts = self._list_other_contexts(old, network_id, old.form.has_margin)
        network = self._archive.get_network(network_id)
        if keeps_votes and self._state.rules_version:
            # A recovered roster has no transitional one, so it can add a site.
            old_sites = self._archive.get_network(old.network_snapshot_id).record.sites
            keeps_votes = set(network.record.sites) <= set(old_sites)
        # Versions up to 0.5.0 logged no sources. Such a request keeps its costs.
        if not old.legacy.sources:
            contexts = self._list_other_contexts(old, network_id, has_margin=False)
        is_restricted = (
            old.legacy.sources
            and has_category(old.definitions)
            and list_older_schemas(self._registry, network)
        )
        if (contexts or is_restricted or (is_lost and old.legacy.sources)) and not keeps_votes:
            return self._defer_request(old, network_id)
        request = self._keep_definitions(old, network_id)
        redirect = Redirect(request.release_id)
        if old.legacy.sources and not keeps_votes and self._can_widen_intervals(old, network_id):
            # A later `margin` can resolve to the cost of `old`, and must not follow the redirect.
            redirect = Redirect(request.release_id, network_snapshot_id=network_id)
        self._archive.put_redirect(old.release_id, redirect)
        self._queue.remove_request(old)
        self._add_legacy_successor(old, request, keeps_votes)

    def _can_widen_intervals(self, old: Request, network_id: bytes) -> bool:
        """Return whether the costs of `old` can give a total more noise on `network_id`."""
        old_count, new_count = (
            len(self._archive.get_network(item).record.sites)
            for item in (old.network_snapshot_id, network_id)
        )
        return read_mechanism(old.definitions[0]) is not None or new_count > old_count

    def _find_recovered_network(self, old: Request) -> bytes | None:
        """Return the id of a network snapshot on which a lost successor of `old` is saved."""
        statistic_ids = list(map(get_statistic_id, old.definitions))
        for network_id in list_successor_network_ids(self._archive, old):
            release_id = get_release_id(network_id, statistic_ids)
            if isinstance(self._archive.get_release(release_id), Saved):
                return network_id
        return None

    def _keep_definitions(self, old: Request, network_id: bytes) -> Request:
        """Return the successor with the same statistics, and let a repeat find it."""
        archive = self._archive
        definitions = self._mechanisms.rebind_definitions(old.definitions, network_id)
        request = _create_successor(old, network_id, definitions, _list_amounts(old))
        request.restrictions = self._keep_restrictions(old, network_id)
        may_have_margin = old.form.has_margin or not old.legacy.sources
        if mechanism := read_mechanism(old.definitions[0]):
            if may_have_margin and self._state.rules_version:
                self._state.datasets[old.dataset].inherited_release_count += 1
                pricings = archive.list_inherited_pricings(old.release_id)
                for identifier in (network_id, request.release_id):
                    archive.add_inherited_pricings(identifier, pricings or [mechanism.pricing])
        elif contexts := self._list_other_contexts(old, network_id, may_have_margin):
            self._state.datasets[old.dataset].inherited_release_count += 1
            record = archive.get_network(old.network_snapshot_id).record
            request.form.inherited_schema_version = (
                old.form.inherited_schema_version or record.schema_version
            )
            for identifier in (network_id, request.release_id):
                archive.add_inherited_contexts(identifier, contexts)
        return request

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
        if not old.legacy.sources:
            return self._refuse_request(old)
        self._queue.remove_request(old)
        request = old.copy_without_attempt()
        request.legacy.target_network_id = network_id
        self._queue.add_request(request)

    def _refuse_request(self, request: Request) -> None:
        refuse_request(self._state, self._archive, self._queue, request, UNRESOLVABLE_REFUSAL)

    def _add_legacy_successor(self, old: Request, request: Request, keeps_votes: bool) -> None:
        """Let `request`, or the release that has its id already, answer the removed `old`."""
        is_saved = isinstance(self._archive.get_release(request.release_id), Saved)
        if is_saved and self._state.rules_version:
            return
        self._mechanisms.record_admission(request)
        predecessors = [old]
        # Two requests that differed only in the dropped site's snapshot become one.
        if (existing := self._state.requests.get(request.release_id)) is not None:
            if self._state.rules_version and not keeps_votes:
                with self._queue.update_request(existing):
                    existing.legacy.idempotency_keys += old.legacy.idempotency_keys
                    existing.legacy.requires_charged_draws &= old.legacy.requires_charged_draws
                    return merge_requests(existing, old)
            if existing.attempt:
                self._ledger.refund(existing)
                request.requesters = existing.requesters
            self._queue.remove_request(existing)
            predecessors.append(existing)
        request.legacy.requires_charged_draws = all(
            item.legacy.requires_charged_draws for item in predecessors
        )
        for predecessor in predecessors:
            request.legacy.idempotency_keys += predecessor.legacy.idempotency_keys
            if self._state.rules_version:
                merge_requests(request, predecessor)
            if predecessor.attempt and (keeps_votes or predecessor is existing):
                request.supersedes += [*predecessor.supersedes, predecessor.attempt]
                request.votes.signatures |= predecessor.votes.signatures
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
        quota=QuotaReservation(is_per_site=old.quota.is_per_site),
        legacy=LegacyFields(
            sources=old.legacy.sources,
            rollback_id=old.legacy.rollback_id,
            # `merge_requesters` adds those of `old`.
            senders=dict.fromkeys(old.legacy.senders, Senders()),
        ),
    )
