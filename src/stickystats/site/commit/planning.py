"""Decides what a request needs before its vote can be logged. It runs on any replica."""

from msgspec.structs import replace

from stickystats.protocol.messages import Prepare, ReleaseRequest
from stickystats.site.commit.jobs import DrawJob
from stickystats.site.commit.requests import RequestValidator, get_validator
from stickystats.site.commit.sealing import ReplySealer
from stickystats.site.state.commands import PrepareAttempt
from stickystats.site.state.machine import SiteMachine
from stickystats.site.state.model import Dataset
from stickystats.site.state.policy import STORE_LOST_REFUSAL

# The entry that records a vote, or the job that it waits for, or `None` for no new vote.
PrepareStep = PrepareAttempt | DrawJob | None
# A follower's entry with its values, and the fingerprint of the rows that it scanned.
Draft = tuple[PrepareAttempt, bytes]


class PreparePlanner:
    def __init__(self, machine: SiteMachine, sealer: ReplySealer) -> None:
        self._machine = machine
        self._validator = RequestValidator(machine.name, machine.get_roster)
        self._sealer = sealer

    def plan_call(self, call: Prepare, time_ms: int, drafts: dict[int, Draft]) -> list[PrepareStep]:
        """Return one step per request. `drafts` are keyed by the index in `call.requests`."""
        if (dataset := self._machine.state.datasets.get(call.dataset)) is None:
            return []
        steps: list[PrepareStep] = []
        needs_drift_check = True
        for index, request in enumerate(map(self._resolve_request, call.requests)):
            if (
                request is None
                or request.attempt in dataset.attempts
                or dataset.is_closed(request.attempt)
            ):
                steps.append(None)
            elif index not in drafts or not self._is_draft_valid(dataset, request, *drafts[index]):
                steps.append(self._plan_request(dataset, call, request, time_ms))
            elif needs_drift_check:
                # The call is logged only after all of its jobs, so one check covers every draft.
                needs_drift_check = False
                entry, fingerprint = drafts[index]
                schema = get_validator(dataset, entry.snapshot).schema
                steps.append(DrawJob(entry, fingerprint, [], [], schema))
            else:
                steps.append(drafts[index][0])
        return steps

    def _resolve_request(self, request: ReleaseRequest) -> ReleaseRequest | None:
        network = self._machine.networks.resolve_network(request.network_snapshot)
        return None if network is None else replace(request, network_snapshot=network)

    def _is_draft_valid(
        self, dataset: Dataset, request: ReleaseRequest, entry: PrepareAttempt, fingerprint: bytes
    ) -> bool:
        """A follower's state may be old, or hold entries that a quorum override has discarded.

        The ledger checks roster, policy and budget itself, when it applies the entry.
        """
        snapshot = dataset.snapshots.get(entry.snapshot)
        if snapshot is None or snapshot.fingerprint != fingerprint:
            return False
        for draw in entry.draws:
            if draw.values is None:
                record = self._machine.ledger.get_draw(draw.draw_id)
                if record is None or not record.values_key:
                    return False
        is_network_new = self._machine.networks.should_record(request.network_snapshot)
        return bool(entry.network_snapshot) or not is_network_new

    def _plan_request(
        self, dataset: Dataset, call: Prepare, request: ReleaseRequest, time_ms: int
    ) -> PrepareStep:
        ledger = self._machine.ledger
        entry, statistics = self._validator.create_entry(dataset, call, request, time_ms)
        if entry.refusal is None and self._machine.networks.should_record(request.network_snapshot):
            entry = replace(entry, network_snapshot=request.network_snapshot)
        if entry.refusal is None and ledger.inherits_vote(dataset, entry):
            return entry
        # Checked again when the entry is applied. Here it only saves a scan.
        saved, added_cost = ledger.read_request(entry)
        refusal = entry.refusal or ledger.check_request(dataset, entry, added_cost)
        if refusal is not None:
            return replace(entry, refusal=refusal)
        missing = {
            draw.draw_id: statistic
            for draw, statistic in zip(entry.draws, statistics, strict=True)
            if (record := saved[draw.draw_id][1]) is None or not record.values_key
        }
        fingerprint = dataset.snapshots[entry.snapshot].fingerprint
        if missing and not fingerprint:
            return replace(entry, refusal=STORE_LOST_REFUSAL)
        draws = (list(missing), list(missing.values()))
        schema = get_validator(dataset, entry.snapshot).schema
        masker = self._sealer.get_masker(entry.roster_id) if statistics[0].pooled else None
        return DrawJob(entry, fingerprint, *draws, schema, masker)
