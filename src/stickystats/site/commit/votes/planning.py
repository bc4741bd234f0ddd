"""Decides what a request needs before its vote can be logged. It runs on any replica."""

from msgspec.structs import replace

from stickystats.consensus.interface import Group
from stickystats.protocol.messages import ABORTED, Prepare, Refusal, ReleaseRequest
from stickystats.protocol.policy import check_period_cap
from stickystats.protocol.times import MILLISECONDS_PER_DAY
from stickystats.site.commit.jobs import DrawJob
from stickystats.site.commit.sealing import ReplySealer
from stickystats.site.commit.votes.checks import CheckRunner, ValidationPostponed
from stickystats.site.commit.votes.obstacles import plan_obstacle
from stickystats.site.commit.votes.requests import (
    RequestValidator,
    get_validator,
    select_vocabularies,
)
from stickystats.site.state.commands import PrepareAttempt, RequestedDraw
from stickystats.site.state.draws import are_draws_charged
from stickystats.site.state.machine import SiteMachine
from stickystats.site.state.model import Dataset
from stickystats.site.state.spending import get_period_spending
from stickystats.versions import get_required_version

ENDED_REQUEST_REFUSAL = Refusal(
    "site_policy", "the request ended unpublished before a rollback; send it again"
)
INTERRUPTED_REFUSAL = Refusal(ABORTED, "the attempt was aborted before the vote")
# The entry that records a vote, or the job that it waits for, or `None` for no new vote.
PrepareStep = PrepareAttempt | DrawJob | None
# A follower's entry with its values, and the fingerprint of the rows that it scanned.
Draft = tuple[PrepareAttempt, bytes]


def _awaits_refund(dataset: Dataset, call: Prepare, added_cost: int, time_ms: int) -> bool:
    """Return whether the period cap lacks `added_cost`, and an abort in progress may free it."""
    spending = get_period_spending(dataset, time_ms // MILLISECONDS_PER_DAY)
    attempts = filter(None, map(dataset.attempts.get, call.aborting_attempts))
    is_exceeded = check_period_cap(dataset.policy, dataset.unit, added_cost, spending) is not None
    return is_exceeded and any(attempt.state == "prepared" for attempt in attempts)


class PreparePlanner:
    def __init__(
        self, group: Group, machine: SiteMachine, sealer: ReplySealer, checks: CheckRunner
    ) -> None:
        self._group = group
        self._machine = machine
        self._validator = RequestValidator(machine.name, machine.get_roster, checks)
        self._checks = checks
        self._sealer = sealer

    def plan_call(self, call: Prepare, time_ms: int, drafts: dict[int, Draft]) -> list[PrepareStep]:
        """Return one step per request. `drafts` are keyed by the index in `call.requests`."""
        if (dataset := self._machine.state.datasets.get(call.dataset)) is None:
            return []
        steps: list[PrepareStep] = []
        needs_drift_check = True
        for index, request in enumerate(map(self._resolve_request, call.requests)):
            if request is None:
                steps.append(plan_obstacle("network_unknown"))
            elif dataset.has_vote(request.attempt):
                steps.append(None)
            elif index not in drafts or not self._is_draft_valid(dataset, request, *drafts[index]):
                steps.append(self.plan_request(dataset, call, request, time_ms))
            elif needs_drift_check:
                # The call is logged only after all of its jobs, so one check covers every draft.
                needs_drift_check = False
                entry, fingerprint = drafts[index]
                schema = get_validator(dataset, entry.snapshot).schema
                steps.append(DrawJob(entry, fingerprint, [], [], schema))
            else:
                steps.append(drafts[index][0])
        jobs = [step for step in steps if isinstance(step, DrawJob)]
        if len({job.entry.analyst for job in jobs}) > 1:
            for job in jobs:
                job.is_call_shared = True
        return steps

    def has_vote(self, entry: PrepareAttempt) -> bool:
        """Valid on any thread."""
        dataset = self._machine.state.datasets.get(entry.dataset)
        return dataset is not None and dataset.has_vote(entry.attempt)

    def plan_interrupted_vote(
        self, dataset_name: str, request: ReleaseRequest, time_ms: int
    ) -> PrepareAttempt:
        """Return a no vote that records `request`. An abort cannot wait for its validation."""
        network = self._machine.networks.resolve_network(request.network_snapshot)
        return PrepareAttempt(
            time_ms,
            dataset_name,
            request.attempt,
            floor=0,
            release_id=request.release_id,
            analyst=request.analyst,
            purpose=request.purpose,
            snapshot=self._validator.find_snapshot(network or b""),
            draws=tuple(RequestedDraw(b"", item, "0", ()) for item in request.definitions),
            refusal=INTERRUPTED_REFUSAL,
        )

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
        if snapshot is None or snapshot.fingerprint != fingerprint or entry.is_vote_lost:
            return False
        for draw in entry.draws:
            if draw.values is None:
                record = self._machine.ledger.get_draw(draw.draw_id)
                if record is None or not record.values_key:
                    return False
        is_network_new = self._machine.networks.should_record(request.network_snapshot)
        return bool(entry.network_snapshot) or not is_network_new

    def plan_request(
        self, dataset: Dataset, call: Prepare, request: ReleaseRequest, time_ms: int
    ) -> PrepareStep:
        if request.release_id in self._checks.pending_release_ids:
            return plan_obstacle("validation_pending")
        try:
            return self._plan_vote(dataset, call, request, time_ms)
        except ValidationPostponed:
            return plan_obstacle("validation_pending")

    def _plan_vote(
        self, dataset: Dataset, call: Prepare, request: ReleaseRequest, time_ms: int
    ) -> PrepareStep:
        ledger = self._machine.ledger
        entry, statistics = self._validator.create_entry(dataset, call, request, time_ms)
        version = get_required_version([statistic.kind for statistic in statistics])
        if version > self._group.protocol_version:
            entry, is_decided = replace(entry, draws=(), restricted_ids=()), request.vote_signatures
            return plan_obstacle("protocol_outdated", entry, is_vote_lost=bool(is_decided))
        if entry.refusal is None and self._machine.networks.should_record(request.network_snapshot):
            entry = replace(entry, network_snapshot=request.network_snapshot)
        if entry.refusal is not None:
            return entry
        saved, added_cost = ledger.read_request(entry)
        if request.requires_charged_draws and not are_draws_charged(saved):
            return replace(entry, refusal=ENDED_REQUEST_REFUSAL)
        missing = {
            draw.draw_id: statistic
            for draw, statistic in zip(entry.draws, statistics, strict=True)
            if (record := saved[draw.draw_id][1]) is None or not record.values_key
        }
        snapshot = dataset.snapshots[entry.snapshot]
        if request.vote_signatures and not (missing and snapshot.is_retired):
            has_lost_vote = self._machine.restored_releases.has_lost_vote
            entry = replace(entry, is_vote_lost=has_lost_vote(entry, request.vote_signatures))
        # Checked again when the entry is applied. Here it only saves a scan.
        refusal = None if entry.is_vote_lost else ledger.check_request(dataset, entry, added_cost)
        if refusal is not None and (
            _awaits_refund(dataset, call, added_cost, time_ms)
            or ledger.awaits_outcome(dataset, entry, added_cost)
        ):
            return plan_obstacle("limit_reserved")
        if refusal is not None:
            return replace(entry, refusal=refusal)
        fingerprint = snapshot.fingerprint
        if missing and not fingerprint:
            return plan_obstacle("store_lost", entry, is_vote_lost=entry.is_vote_lost)
        draws = (list(missing), list(missing.values()))
        schema = get_validator(dataset, entry.snapshot).schema
        masker = self._sealer.get_masker(entry.roster_id) if statistics[0].pooled else None
        unpaid = tuple(
            statistic
            for draw_id, statistic in missing.items()
            if not entry.is_vote_lost
            and ((record := saved[draw_id][1]) is None or record.state == "refunded")
        )
        job = DrawJob(entry, fingerprint, *draws, schema, masker, unpaid_statistics=unpaid)
        if job.has_events:
            job.vocabularies = select_vocabularies(dataset, call, request)
        return job
