"""Checks that an `Admit` has a valid token, and the current schema, roster and snapshot."""

from stickystats.coordinator.state.accounting.restrictions import (
    list_older_schemas,
)
from stickystats.coordinator.state.admission.group_versions import check_group_versions
from stickystats.coordinator.state.admission.pooled import PooledMechanisms
from stickystats.coordinator.state.archive import (
    Archive,
    Redirect,
    Saved,
    Unpublished,
    get_idempotency_id,
)
from stickystats.coordinator.state.commands import (
    Admit,
)
from stickystats.coordinator.state.model import (
    CoordinatorState,
    Refused,
)
from stickystats.coordinator.state.redirects import MissingTarget, follow_source
from stickystats.coordinator.state.registry.datasets import Registry
from stickystats.coordinator.state.registry.returning_rosters import (
    get_request_version,
    list_equivalent_networks,
)
from stickystats.query.identity import get_release_id, get_statistic_id
from stickystats.query.statistics.pooled import read_mechanism
from stickystats.versions import MIN_PROTOCOL_VERSION

# The API canonicalises the request again, under the schema of the current snapshot.
STALE_SCHEMA = "stale_schema"
# The same call is sent again after these, and must then be decided again.
RETRYABLE_CODES = (STALE_SCHEMA, "rate_limited", "unavailable")


class CommandChecks:
    def __init__(
        self,
        state: CoordinatorState,
        archive: Archive,
        registry: Registry,
        mechanisms: PooledMechanisms,
    ) -> None:
        self._state = state
        self._archive = archive
        self._registry = registry
        self._mechanisms = mechanisms

    def resolve_network(self, command: Admit) -> bytes:
        """Return the network snapshot id that `command` uses now. Changes nothing."""
        return self.find_bound_network(command) or self._registry.resolve_network(
            command.dataset, command.network_snapshot_id
        )

    def find_bound_network(self, command: Admit) -> bytes | None:
        """Return the network snapshot id that the idempotency key of `command` keeps, if any."""
        if command.idempotency_key is None:
            return None
        idempotency_id = get_idempotency_id(command.analyst, command.idempotency_key)
        record = self._archive.get_idempotency(idempotency_id)
        return None if record is None else record.network_snapshot_id

    def check_versions(self, command: Admit, network_id: bytes) -> None:
        """Raise `Refused` if `command` is a new release for which a group must upgrade."""
        if command.protocol_version == MIN_PROTOCOL_VERSION:
            return
        statistic_ids = list(map(get_statistic_id, command.definitions))
        if not self.is_admitted(get_release_id(network_id, statistic_ids)):
            sites = self._archive.get_network(network_id).record.sites
            check_group_versions(self._state, sites, command.protocol_version)

    def check_command(self, command: Admit) -> bytes:
        """Return the id of its network snapshot, or raise `Refused`."""
        self._registry.analysts.get_analyst(command.analyst)
        if command.token_hash is not None:
            self._registry.analysts.check_token(command.token_hash, self._state.time_ms)
        if command.analyst in self._state.list_revoked_requesters(command.dataset):
            raise Refused("unavailable", "the requests of the revoked token are being cancelled")
        self._registry.get_dataset(command.dataset)
        network_id = self.resolve_network(command)
        if (
            self.is_stale(command, network_id)
            or self._is_lookup_outdated(command, network_id)
            or self._may_miss_inherited_release(command)
            or self._mechanisms.may_miss_release(command, network_id)
        ):
            raise Refused(STALE_SCHEMA, "the schema or the roster changed during the request")
        self.check_versions(command, network_id)
        return network_id

    def is_stale(self, command: Admit, network_snapshot_id: bytes) -> bool:
        """Return whether `command` was canonicalised for another schema, roster or mechanism."""
        record = self._archive.get_network(network_snapshot_id).record
        if record.dataset != command.dataset:
            return False
        if self._lacks_restrictions(command, network_snapshot_id):
            return True
        if any(count < len(record.sites) for count in command.margin_site_counts):
            return True
        context = (command.schema_version, command.site_count or record.context[1])
        if context == record.context or (
            context[1] == record.context[1] and self.has_older_pin(command, network_snapshot_id)
        ):
            return self._has_stale_mechanism(command, network_snapshot_id)
        statistic_ids = list(map(get_statistic_id, command.definitions))
        return not self.is_inherited(get_release_id(network_snapshot_id, statistic_ids), context)

    def has_older_pin(self, command: Admit, network_id: bytes) -> bool:
        """Return whether `command` has the older schema version of an equivalent of its pin."""
        archive = self._archive
        return (
            command.network_snapshot_id is not None
            and command.schema_version < archive.get_network(network_id).record.schema_version
            and any(
                get_request_version(archive, network_id, pinned_id) == command.schema_version
                for pinned_id in list_equivalent_networks(archive, network_id)
            )
        )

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
        """Return whether the release is open, saved, unpublished or redirected."""
        return release_id in self._state.requests or isinstance(
            self._archive.get_release(release_id), Saved | Unpublished | Redirect
        )

    def is_live(self, release_id: bytes) -> bool:
        """Return whether the release is saved or unpublished, or open and not withdrawn."""
        if (request := self._state.requests.get(release_id)) is not None:
            return request.withdrawal is None
        return isinstance(self._archive.get_release(release_id), Saved | Unpublished)

    def has_live_target(self, release_id: bytes, command: Admit) -> bool:
        """As `is_live`, for the release that answers `command` at the end of any redirects."""
        try:
            target_id = follow_source(
                self._archive, release_id, command.source_digest, command.has_margin
            )
        except MissingTarget:
            return False
        return self.is_live(target_id)

    def has_other_forms(self, command: Admit) -> bool:
        """Return whether an equal request can have kept other definitions through a drop."""
        schema_count = len(self._state.datasets[command.dataset].schemas)
        return command.has_margin or schema_count > 1

    def _is_lookup_outdated(self, command: Admit, network_id: bytes) -> bool:
        """The API's replica can lag behind a rotation, or the end of the release that it found."""
        if command.lookup_network_id is None:
            return False
        dataset = self._state.datasets[command.dataset]
        is_current = command.lookup_network_id == (dataset.network_snapshot_id or b"")
        if command.network_snapshot_id is None:  # A site's return brings equivalents to search.
            if is_current or self.find_bound_network(command):
                return False
            return len(list_equivalent_networks(self._archive, network_id)) > 1
        release_id = get_release_id(network_id, list(map(get_statistic_id, command.definitions)))
        is_active = self._archive.get_network(network_id).record.roster_id == dataset.roster_id
        return not (is_current and (is_active or self.has_live_target(release_id, command)))

    def _may_miss_inherited_release(self, command: Admit) -> bool:
        count = self._state.datasets[command.dataset].inherited_release_count
        return command.inherited_release_count not in (None, count) and self.has_other_forms(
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
        if mechanism is None or mechanism == self._mechanisms.get_current(network_id):
            return False
        statistic_ids = list(map(get_statistic_id, command.definitions))
        return not self.is_admitted(get_release_id(network_id, statistic_ids))
