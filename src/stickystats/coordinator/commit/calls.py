"""Creates the body of each call from the attempts of a batch."""

from stickystats.coordinator.commit.assembly.reply_sizes import ReplySizes
from stickystats.coordinator.commit.attempts import Attempt
from stickystats.coordinator.commit.scheduling.backlog import Backlog
from stickystats.coordinator.commit.signatures import Signer
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import Request
from stickystats.coordinator.state.registry.schemas import get_schema_versions
from stickystats.protocol import messages

MAX_NETWORK_DIGESTS = 1024


class CallBuilder:
    def __init__(self, machine: CoordinatorMachine, backlog: Backlog, signer: Signer) -> None:
        self._signer = signer
        self._state = machine.state
        self._archive = machine.archive
        self._backlog = backlog
        self._reply_sizes = ReplySizes()
        # By id, of the network snapshots that every site has recorded. One is 6 KB at 1,000 sites.
        self._network_digests: dict[bytes, bytes] = {}

    def record_accepted_networks(self, batch: list[Attempt]) -> None:
        if len(self._network_digests) >= MAX_NETWORK_DIGESTS:
            self._network_digests.clear()
        for attempt in batch:
            if (network_id := attempt.request.network_snapshot_id) not in self._network_digests:
                encoded = self._archive.get_network(network_id).encoded
                self._network_digests[network_id] = messages.get_network_digest(encoded)

    def create_prepare(
        self,
        batch: list[Attempt],
        time_ms: int,
        aborting_attempts: tuple[int, ...] = (),
    ) -> messages.Prepare:
        dataset = batch[0].request.dataset
        return messages.Prepare(
            dataset,
            self._backlog.get_floor(dataset),
            self._create_requests(batch),
            get_schema_versions(self._state.datasets[dataset]),
            time_ms,
            batch[0].is_heavy,
            aborting_attempts,
        )

    def _create_requests(self, batch: list[Attempt]) -> tuple[messages.ReleaseRequest, ...]:
        digests = {} if any(item.needs_full_network for item in batch) else self._network_digests
        return tuple(
            messages.ReleaseRequest(
                request.attempt,
                request.release_id,
                digests.get(request.network_snapshot_id)
                or self._archive.get_network(request.network_snapshot_id).encoded,
                request.definitions,
                request.analyst,
                request.requesters[0].purpose,
                self._get_schema_version(request),
                vote_signatures=request.votes.signatures,
                restrictions=request.restrictions,
            )
            for request in (attempt.request for attempt in batch)
        )

    def create_commit(self, batch: list[Attempt], collectors: tuple[str, ...]) -> messages.Commit:
        requests = [attempt.request for attempt in batch]
        decisions = [request.decision for request in requests if request.decision]
        assert len(decisions) == len(requests), "only a decided attempt is committed"
        return messages.Commit(
            requests[0].dataset,
            tuple(request.attempt for request in requests),
            self._reply_sizes.select_packed_sizes(batch),
            collectors,
            {item.attempt: self._signer.sign_decision(item) for item in decisions},
        )

    def create_abort(self, batch: list[Attempt]) -> messages.Abort:
        dataset = batch[0].request.dataset
        return messages.Abort(
            dataset,
            tuple(attempt.request.attempt for attempt in batch),
            self._backlog.get_floor(dataset),
            self._create_requests([attempt for attempt in batch if attempt.may_be_unaudited]),
        )

    def _get_schema_version(self, request: Request) -> int:
        network = self._archive.get_network(request.network_snapshot_id)
        return request.form.inherited_schema_version or network.record.schema_version
