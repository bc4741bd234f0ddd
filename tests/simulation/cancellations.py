"""Analysts and an administrator who cancel requests, and the checks of what they are told."""

from collections import defaultdict
from dataclasses import dataclass
from math import inf

from stickystats.coordinator.state.admission.refusals import select_refusal
from stickystats.coordinator.state.archive import RefusedRelease
from stickystats.coordinator.state.commands import (
    Admit,
    CancelRelease,
    FinishRepair,
    RecordDeniedCommits,
    RecoverCancellations,
    SetToken,
)
from stickystats.protocol.state_format import decode_state
from stickystats.site.state.model import SiteState
from tests.simulation.fixtures import ADMINISTRATOR
from tests.simulation.scheduler import require


@dataclass(eq=False)
class Cancellation:
    analyst: str  # Who cancels, or whose token is revoked.
    release_id: bytes | None  # None for a revocation.
    end_ms: float = inf  # When it was confirmed.


def may_be_cancelled(world, analyst, release_id, start_ms):
    """Return whether a request of `analyst` from `start_ms` on can have been cancelled.

    `release_id` is None if the request got no answer.
    """
    return any(
        item.analyst in (analyst, ADMINISTRATOR)
        and (release_id is None or item.release_id in (release_id, None))
        and item.end_ms >= start_ms
        for item in world.cancellations
    )


def cancel_request(world, analyst, release_id):
    yield world.random.expovariate(1 / world.random.choice([2, 20, 500]))
    own_command = CancelRelease(analyst, release_id)
    commands = [own_command, CancelRelease(ADMINISTRATOR, release_id), SetToken(analyst, None)]
    command = world.random.choice([own_command, *commands])
    is_revocation = isinstance(command, SetToken)
    cancellation = Cancellation(
        analyst if is_revocation else command.analyst, None if is_revocation else release_id
    )
    world.cancellations.append(cancellation)
    node = world.random.choice(world.api_nodes or world.coordinator.nodes)
    outcome = yield node.request(lambda coordinator, resolve: coordinator.submit(command, resolve))
    if outcome is not None:
        result = outcome.refusal.code if outcome.refusal else "accepted"
        if result in ("already_decided", "forbidden"):
            world.cancellations.remove(cancellation)
        elif result == "accepted":
            cancellation.end_ms = world.scheduler.now_ms
        world.counters[f"{type(command).__name__}: {result}"] += 1


class CancellationChecker:
    """Follows one history of the coordinator's log, so a rollback replaces it."""

    def __init__(self):
        self._applied_submissions = set()
        # By release id: the analysts who have cancelled, and have not sent the request again.
        self._cancelled_analysts = defaultdict(set)
        self._undecided_ids = set()  # Before the latest entry.

    def inspect_entry(self, entry, state, unreported_sites):
        session = state.sessions.get(getattr(entry, "origin", None))
        outcome = session and session.outcomes.get(entry.sequence)
        if outcome and (key := (entry.origin, entry.sequence)) not in self._applied_submissions:
            self._applied_submissions.add(key)
            if outcome.refusal is None:
                self._inspect_command(entry.command, outcome, state, unreported_sites)
        for release_id, request in state.requests.items():
            if request.is_decided and release_id in self._undecided_ids and not request.supersedes:
                is_cancelled = request.analyst in self._cancelled_analysts[release_id]
                require(not is_cancelled, f"P4: {request.analyst} pays for a cancelled request")
        self._undecided_ids = {key for key, item in state.requests.items() if not item.is_decided}

    def _inspect_command(self, command, outcome, state, unreported_sites):
        if isinstance(command, CancelRelease) and command.release_id in self._undecided_ids:
            analysts = state.analysts if command.analyst == ADMINISTRATOR else [command.analyst]
            self._cancelled_analysts[command.release_id].update(analysts)
        elif isinstance(command, SetToken) and command.token_hash is None:
            # Before the reports, a site can still prove that a lost entry decided the release.
            if not unreported_sites and all(item.is_open for item in state.datasets.values()):
                for release_id in self._undecided_ids:
                    self._cancelled_analysts[release_id].add(command.name)
        elif outcome.release_id:
            self._cancelled_analysts[outcome.release_id].discard(command.analyst)


class RecoveryChecker:
    """A repair repeats exactly the cancellations that its sites hold, and each takes effect."""

    def __init__(self, world):
        self._world = world
        self._requested_cancellations = {}  # Times, by id, release id and analyst, in any history.
        self._expected_refusals = {}  # By release id and analyst: the pending request's sequence.

    def clear_expectations(self):
        self._expected_refusals.clear()

    def inspect_command(self, command, state, archive):
        if isinstance(command, CancelRelease):
            for item in list_cancellations(state):
                is_requested = command.analyst in (item.analyst, ADMINISTRATOR)
                if is_requested and item.release_id == command.release_id:
                    key = (item.cancellation_id, item.release_id, item.analyst)
                    self._requested_cancellations.setdefault(key, self._world.scheduler.now_ms)
        elif isinstance(command, Admit) and self._expected_refusals:
            for release_id, request in state.requests.items():
                is_deferred = command.analyst in request.delivery.deferred_cancellations
                is_active = any(x.analyst == command.analyst for x in request.active_requesters)
                if is_active and not is_deferred and request.definitions == command.definitions:
                    self._expected_refusals.pop((release_id, command.analyst), None)
        elif isinstance(command, RecoverCancellations):
            for item in command.cancellations:
                self._inspect_recovery(item, state)
        elif isinstance(command, RecordDeniedCommits):
            for commit in command.commits:
                self._inspect_denial(commit, state, archive)
        elif isinstance(command, FinishRepair) and command.epoch == state.epoch:
            for site in command.sites:
                entry = self._world.sites[site].history.entries[-1]
                for item in list_cancellations(decode_state(entry.state, SiteState)):
                    is_recovered = archive.has_cancellation(item.cancellation_id)
                    require(is_recovered, f"P4: the repair omitted a cancellation that {site} has")

    def check_outcomes(self, state, archive):
        """A request that is decided, or that was sent again, is exempt."""
        for (release_id, analyst), sequence in list(self._expected_refusals.items()):
            request, release = state.requests.get(release_id), archive.get_release(release_id)
            if request and request.sequence == sequence and not request.is_decided:
                continue
            del self._expected_refusals[release_id, analyst]
            is_retryable = release is None or (
                isinstance(release, RefusedRelease)
                and select_refusal(release, analyst, False).code == "unavailable"
            )
            message = f"P4: the recovered cancellation of {analyst} had no effect"
            require(request or not is_retryable, message)

    def _inspect_denial(self, commit, state, archive):
        """A cancellation ends only the requests that precede it."""
        self._world.counters["commit denied"] += 1
        attempts = self._world.models[commit.dataset].attempts
        attempt, key = attempts[commit.attempt], (commit.release_id, commit.payer)
        chain = filter(None, map(attempts.get, (commit.attempt, *attempt.call.supersedes)))
        is_decided = any(item.is_decided for item in chain)
        is_payer = is_decided and (attempt.call.release_id, attempt.call.analyst) == key
        require(is_payer, f"P4: no log decided attempt {commit.attempt} for {commit.payer}")
        if all(
            time_ms <= attempt.started_ms
            for item, time_ms in self._requested_cancellations.items()
            if item[1:] == key and archive.has_cancellation(item[0])
        ):
            self._expected_refusals.pop(key, None)
            message = f"P4: {commit.payer} reads the charged attempt {commit.attempt} as cancelled"
            require(not has_cancelled_outcome(state, archive, *key), message)

    def _inspect_recovery(self, item, state):
        self._world.counters["cancellation recovered"] += 1
        key = (item.cancellation_id, item.release_id, item.analyst)
        require(key in self._requested_cancellations, "P7: nobody sent a recovered cancellation")
        request = state.requests.get(item.release_id)
        if request is None or not state.datasets[item.dataset].is_open:
            self._expected_refusals[item.release_id, item.analyst] = request and request.sequence


def has_cancelled_outcome(state, archive, release_id, analyst):
    """Return whether `analyst` reads `cancelled`, or will when the undecided request ends."""
    if request := state.requests.get(release_id):
        if request.is_decided:
            return False
        if analyst in request.delivery.deferred_cancellations:
            return True
        refusal = request.delivery.personal_refusals.get(analyst)
        is_active = any(item.analyst == analyst for item in request.active_requesters)
        return not is_active and refusal is not None and refusal.code == "cancelled"
    release = archive.get_release(release_id)
    is_refused = isinstance(release, RefusedRelease)
    return is_refused and select_refusal(release, analyst, False).code == "cancelled"


def list_cancellations(state):
    return [item for items in state.cancellations.values() for item in items]
