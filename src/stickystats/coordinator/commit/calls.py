"""Creates the body of each call from the attempts of a batch."""

from collections.abc import Iterator
from itertools import filterfalse

from msgspec.structs import replace

from stickystats.coordinator.commit.assembly.reply_sizes import ReplySizes
from stickystats.coordinator.commit.attempts import Attempt
from stickystats.coordinator.commit.links import Links
from stickystats.coordinator.commit.scheduling.backlog import Backlog
from stickystats.coordinator.commit.signatures import Signer
from stickystats.coordinator.state.accounting.payers import is_quota_exempt
from stickystats.coordinator.state.archive import UnsettledAttempt
from stickystats.coordinator.state.drops import settlement
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import Request
from stickystats.coordinator.state.registry.schemas import get_schema_versions
from stickystats.protocol import messages
from stickystats.protocol.schema_transfer import get_schema_digest

MAX_NETWORK_DIGESTS = 1024
MAX_PAYER_BYTES = messages.MAX_BODY_BYTES // 2  # About 140,000 draws, summed over the sites.


class CallBuilder:
    def __init__(self, machine: CoordinatorMachine, backlog: Backlog, signer: Signer) -> None:
        self._machine = machine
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
        links: Links,
        time_ms: int,
        aborting_attempts: tuple[int, ...] = (),
    ) -> messages.Prepare:
        dataset = batch[0].request.dataset
        return messages.Prepare(
            dataset,
            self._get_floor(dataset, links),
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
                tuple(request.supersedes),
                self._get_schema_version(request),
                vote_signatures=b"".join(request.votes.signatures.values()),
                restrictions=request.restrictions,
            )
            for request in (attempt.request for attempt in batch)
        )

    def create_commit(self, batch: list[Attempt], collectors: tuple[str, ...]) -> messages.Commit:
        requests = [attempt.request for attempt in batch]
        return messages.Commit(
            requests[0].dataset,
            tuple(request.attempt for request in requests),
            self._reply_sizes.select_packed_sizes(batch),
            collectors,
            {request.attempt: self.create_decision(request) for request in requests},
        )

    def create_abort(self, batch: list[Attempt], links: Links) -> messages.Abort:
        keeps_charge = {}
        for attempt in batch:
            if attempt.phase == "resolving":
                request, is_open = attempt.request, attempt.could_be_opened(len(links))
                keeps_charge[request.attempt] = is_open and request.is_decided
                attempt.charged_sites, attempt.in_doubt_sites = set(), set()
        dataset, numbers = batch[0].request.dataset, [item.request.attempt for item in batch]
        reopened = [
            request
            for request in (attempt.request for attempt in batch)
            if request.is_decided and request.attempt in self._state.reopened_attempts
        ]
        return messages.Abort(
            dataset,
            tuple(numbers),
            keeps_charge,
            self._get_floor(dataset, links),
            tuple(request.attempt for request in reopened),
            self._sign_member_payers(reopened, links),
            requests=self._create_requests([item for item in batch if item.may_be_unaudited]),
        )

    def create_settlement_aborts(self, site: str) -> Iterator[messages.Abort]:
        """The site can charge a reopened attempt without a commit, so a repair needs its payers."""
        for abort in settlement.create_aborts(self._state, self._archive, self._state.sites[site]):
            payers = {
                number: self._sign_settlement_payers(site, abort.dataset, number)
                for number in abort.reopened_attempts
            }
            yield replace(abort, payers={site: payers} if payers else {})

    def create_decision(self, request: Request) -> messages.Decision:
        schemas, release_id = self._state.datasets[request.dataset].schemas, request.release_id
        is_inherited = request.supersedes or request.form.inherited_schema_version
        contexts = self._archive.list_inherited_contexts(release_id) if is_inherited else []
        record = self._archive.get_network(request.network_snapshot_id).record
        if record.missing_sites and record.context not in contexts:
            contexts = [*contexts, record.context]  # A repair cannot derive it from the roster.
        if len(schemas) > 1:
            contexts = [*contexts, (record.schema_version, messages.NETWORK_SCHEMA_MARKER)]
        decision = messages.Decision(
            request.analyst,
            self._machine.admission.ledger.payers.list_earlier_payers(request),
            tuple((get_schema_digest(schemas[version - 1]), count) for version, count in contexts),
            self._list_superseded_attempts(request),
        )
        return self._signer.sign_decision(request.attempt, release_id, decision)

    def _list_superseded_attempts(self, request: Request) -> tuple[int, ...]:
        """Lost entries can have published a reopened attempt, which a repair must then recover."""
        numbers, state = tuple(request.supersedes), self._state
        is_unpublished = numbers and state.reopened_attempts.keys().isdisjoint(numbers)
        if is_unpublished:
            return (messages.UNPUBLISHED_MARKER, *numbers)
        return numbers

    def _sign_settlement_payers(
        self, site: str, dataset: str, number: int
    ) -> messages.SignedPayers:
        archive = self._archive
        decision = settlement.create_settlement_decision(archive, self._state.sites[site], number)
        return self._sign_payers(site, dataset, archive.get_unsettled_attempt(number), decision)

    def _sign_member_payers(
        self, requests: list[Request], links: Links
    ) -> dict[str, dict[int, messages.SignedPayers]]:
        """As for a settlement. All members get one body, so it omits what exceeds its limit."""
        payers: dict[str, dict[int, messages.SignedPayers]] = {}
        size_bytes = 0
        for request in filterfalse(is_quota_exempt, requests):
            decision = self._machine.admission.ledger.payers.create_decision(request)
            for link in links:
                signed = self._sign_payers(link.name, request.dataset, request, decision)
                size_bytes += len(messages.encode((link.name, signed)))
                if size_bytes > MAX_PAYER_BYTES:
                    return payers
                payers.setdefault(link.name, {})[request.attempt] = signed
        return payers

    def _sign_payers(
        self,
        site: str,
        dataset: str,
        attempt: Request | UnsettledAttempt,
        decision: messages.Decision,
    ) -> messages.SignedPayers:
        entry = messages.ChargedStatistics(
            dataset,
            self._archive.get_network(attempt.network_snapshot_id).snapshots_by_site[site],
            attempt.definitions,
            restricted_ids=messages.get_restricted_ids(attempt.restrictions, site),
        )
        return self._signer.sign_payers(site, self._state.datasets[dataset], entry, decision)

    def _get_schema_version(self, request: Request) -> int:
        network = self._archive.get_network(request.network_snapshot_id)
        return request.form.inherited_schema_version or network.record.schema_version

    def _get_floor(self, dataset: str, links: Links) -> int:
        """A site must remember an attempt until it is closed, and that site has settled it."""
        floor = self._backlog.get_floor(dataset)
        for link in links:
            for number, name in self._state.sites[link.name].unsettled_attempts.items():
                floor = min(floor, number) if name == dataset else floor
        return floor
