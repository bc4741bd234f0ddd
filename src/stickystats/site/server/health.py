"""A site replica's problems and metrics."""

import time
from collections.abc import Iterator, Mapping

from stickystats.privacy.amounts import parse_amount
from stickystats.protocol.messages import BlockReason
from stickystats.protocol.times import MILLISECONDS_PER_DAY
from stickystats.runtime.net.transport import Transport
from stickystats.runtime.operations import Sample, list_budget_samples
from stickystats.site.commit.sources.drift import DriftConfirmation
from stickystats.site.commit.sources.store_copies import StoreCopies, StoreKey
from stickystats.site.server.replica import SiteReplica
from stickystats.site.server.steward.history_server import ROLLBACK_MESSAGE
from stickystats.site.server.steward.offer_status import list_offer_problems, list_offer_samples
from stickystats.site.server.steward.restore_problems import list_restore_problems
from stickystats.site.server.storage.store_sync import MIGRATION_RUNNING
from stickystats.site.server.workers import DrawWorkers
from stickystats.site.state.spending import get_period_spending

# A restart or a store transfer ends sooner, and is no problem to alert on.
GRACE_PERIOD_S = 5.0


class SiteHealth:
    def __init__(
        self,
        replica: SiteReplica,
        transport: Transport,
        copies: StoreCopies,
        confirmation: DriftConfirmation,
        migration_statuses: Mapping[StoreKey, str],
        workers: DrawWorkers,
    ) -> None:
        self._replica = replica
        self._transport = transport
        self._copies = copies
        self._workers = workers
        self._migration_statuses = migration_statuses
        self._confirmation = confirmation
        self._disconnected_since_s: float | None = None

    def get_details(self) -> dict[str, object]:
        """Return what `cluster status` needs to tell whether the replica has its stores."""
        return {
            "stores": {
                _describe_store(key): state for key, state in self._copies.get_states().items()
            },
            "intact_stores": [
                _describe_store(key)
                for key in self._copies.list_intact_keys()
                if key not in self._migration_statuses
            ],
        }

    def list_problems(self) -> Iterator[str]:
        state = self._replica.machine.state
        if state.missing_position is not None:
            yield ROLLBACK_MESSAGE
        yield from list_restore_problems(state)
        if self._get_disconnected_duration_s() > GRACE_PERIOD_S:
            yield "no connection to any coordinator replica; the log names the cause"
        if (offers := self._replica.offers) is not None:
            yield from list_offer_problems(self._replica.machine, offers)
        for name, dataset in state.datasets.items():
            if dataset.drifted_hosts:
                yield f"the source files of {name} changed; restore them or publish a new snapshot"
            for host in dataset.skipped_hosts:
                yield (
                    f"releases do not wait for host {host} to check the source files of {name}: "
                    "it has not answered, so a change there is noticed only at its return"
                )
            yield from self._confirmation.list_problems(name)
        for key, copy_state in self._copies.get_states().items():
            if status := self._migration_statuses.get(key):
                yield f"the store of {_describe_store(key)} comes from an older format: {status}"
            if copy_state != "intact" and self._is_store_missing(key):
                yield (
                    f"no intact store of {_describe_store(key)}; if no replica has one, "
                    "publish that snapshot again"
                    + ("" if self._copies.is_current(key) else " or retire it")
                )

    def find_blocked_datasets(self) -> dict[str, BlockReason]:
        datasets = self._replica.machine.state.datasets
        return {name: reason for name in datasets if (reason := self._find_block_reason(name))}

    def _find_block_reason(self, name: str) -> BlockReason | None:
        dataset = self._replica.machine.state.datasets[name]
        if dataset.has_unaccounted_time:
            return "restoring"
        if dataset.drifted_hosts or dataset.are_sources_lost:
            return "data_drift"
        if self._confirmation.is_source_unavailable(name):
            return "source_unavailable"
        if (snapshot := dataset.current_snapshot) is not None:
            key = StoreKey(name, snapshot, dataset.snapshots[snapshot].fingerprint)
            has_failed = self._migration_statuses.get(key, MIGRATION_RUNNING) != MIGRATION_RUNNING
            if not key.fingerprint or has_failed or self._is_store_missing(key):
                return "store_missing"
        if (cap := dataset.policy.period_cap) is not None:
            day = self._replica.get_time_ms() // MILLISECONDS_PER_DAY
            if get_period_spending(dataset, day) >= parse_amount(cap):
                return "budget_exhausted"
        return None

    def _is_store_missing(self, key: StoreKey) -> bool:
        """Return False during a verification or a copy, whose duration depends on the rows."""
        is_stalled = self._copies.get_stalled_duration_ms(key) > 1000 * GRACE_PERIOD_S
        return is_stalled or self._copies.get_states().get(key) == "lost"

    def _get_disconnected_duration_s(self) -> float:
        """Return the time since this method first found no connection, or 0 if there is one."""
        if self._transport.get_connected_peers():
            self._disconnected_since_s = None
            return 0.0
        if self._disconnected_since_s is None:
            self._disconnected_since_s = time.monotonic()
        return time.monotonic() - self._disconnected_since_s

    def list_samples(self) -> Iterator[Sample]:
        state = self._replica.machine.state
        yield Sample("is_rolled_back", state.missing_position is not None)
        yield Sample("computed_draws_total", self._workers.draw_count)
        yield Sample("ledger_sequence", state.sequence)
        if (offers := self._replica.offers) is not None:
            yield from list_offer_samples(self._replica.machine, offers)
        copy_states = self._copies.get_states().values()
        yield Sample("missing_stores", sum(item != "intact" for item in copy_states))
        for name, dataset in state.datasets.items():
            labels = {"dataset": name}
            amounts = {key: getattr(dataset, key) for key in ("total", "charged", "reserved")}
            yield from list_budget_samples(amounts, labels | {"unit": dataset.unit})
            yield Sample("is_drifted", bool(dataset.drifted_hosts), labels)
            yield Sample("skipped_source_hosts", len(dataset.skipped_hosts), labels)
            yield Sample("is_paused", dataset.policy.is_paused, labels)


def _describe_store(key: StoreKey) -> str:
    return f"{key.dataset} {key.snapshot}"
