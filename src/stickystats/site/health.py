"""A site replica's problems and metrics."""

from collections.abc import Iterator

from stickystats.runtime.operations import Sample, list_budget_samples
from stickystats.site.history_server import ROLLBACK_MESSAGE
from stickystats.site.replica import SiteReplica


class SiteHealth:
    def __init__(self, replica: SiteReplica) -> None:
        self._replica = replica

    def list_problems(self) -> Iterator[str]:
        state = self._replica.machine.state
        if state.missing_position is not None:
            yield ROLLBACK_MESSAGE
        for name, dataset in state.datasets.items():
            if dataset.drifted_hosts:
                yield f"the source files of {name} changed; restore them or publish a new snapshot"
            snapshot = dataset.snapshots.get(dataset.current_snapshot or "")
            if snapshot is not None and not snapshot.fingerprint:
                yield f"the rows of {name} were lost in a rollback; publish a snapshot"

    def list_samples(self) -> Iterator[Sample]:
        state = self._replica.machine.state
        yield Sample("is_rolled_back", state.missing_position is not None)
        yield Sample("ledger_sequence", state.sequence)
        for name, dataset in state.datasets.items():
            labels = {"dataset": name}
            amounts = {key: getattr(dataset, key) for key in ("total", "charged", "reserved")}
            yield from list_budget_samples(amounts, labels | {"unit": dataset.unit})
            yield Sample("is_drifted", bool(dataset.drifted_hosts), labels)
            yield Sample("is_paused", dataset.policy.is_paused, labels)
