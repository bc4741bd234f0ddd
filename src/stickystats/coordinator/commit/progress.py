"""The progress of the leader's attempts, for the API and for a site that restores its ledger."""

from stickystats.coordinator.commit.attempts import (
    Attempt,
)
from stickystats.coordinator.commit.links import Link
from stickystats.coordinator.commit.rounds import Caller, Round
from stickystats.coordinator.state.model import CoordinatorState, Request

# A site is asked again only once the round has ended, so in an older round its postponement is
# stale: the attempt then waits only for the sites that have not answered.
POSTPONEMENT_TIMEOUT_MS = 5000.0


class Progress:
    def __init__(self, state: CoordinatorState, active: dict[int, Attempt], caller: Caller) -> None:
        self._state = state
        self._active = active
        self._caller = caller

    def get_unanswered_sites(self, request: Request, now_ms: float) -> list[str] | None:
        """Return `None` for an attempt that has not started."""
        attempt, call_round = self._active.get(request.attempt), self._find_round(request)
        if attempt is None or attempt.phase == "batching":
            return None
        links = () if call_round is None else call_round.unanswered
        is_stale = self.get_round_age_ms(request, now_ms) >= POSTPONEMENT_TIMEOUT_MS
        delaying_sites = () if is_stale else attempt.delaying_sites
        return sorted({link.name for link in links}.union(delaying_sites))

    def get_round_age_ms(self, request: Request, now_ms: float) -> float:
        call_round = self._find_round(request)
        return 0.0 if call_round is None else max(now_ms - call_round.sent_ms, 0.0)

    def is_aborted(self, request: Request) -> bool:
        attempt = self._active.get(request.attempt)
        return request.withdrawal is not None or bool(
            attempt and attempt.refusals and attempt.phase not in ("screening", "preparing")
        )

    def may_be_committed(self, request: Request, site: str) -> bool:
        """Return whether this leader or an earlier one may have received the site's values."""
        attempt, call_round = self._active.get(request.attempt), self._find_round(request)
        is_answered = call_round is None or all(link.name != site for link in call_round.unanswered)
        is_answered &= attempt is not None and attempt.phase != "batching"
        if attempt and self.is_aborted(request) and is_answered and not attempt.in_doubt_sites:
            # The site is not asked again, so a charge restored now would never be recorded here.
            return site in attempt.charged_sites
        is_recording = attempt is not None and attempt.phase == "recording"
        return is_recording or request.is_decided

    def discard_votes(self, link: Link) -> None:
        """Decide no attempt on a vote that the site may have lost, but repeat its prepare.

        So a restore needs to reserve nothing for an undecided attempt.
        """
        for attempt in self._active.values():
            call_round = self._caller.rounds.get(attempt.call_id)
            is_voting = attempt.phase == "preparing" and not attempt.request.is_decided
            if is_voting and call_round is not None and link in call_round.links:
                attempt.postponing_sites = tuple({*attempt.postponing_sites, link.name})

    def _find_round(self, request: Request) -> Round | None:
        attempt = self._active.get(request.attempt)
        return None if attempt is None else self._caller.rounds.get(attempt.call_id)
