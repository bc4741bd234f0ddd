"""The progress of the leader's attempts, for the API."""

from stickystats.coordinator.commit.attempts import (
    Attempt,
)
from stickystats.coordinator.commit.rounds import Caller, Round
from stickystats.coordinator.state.model import Request

# A site is asked again only once the round has ended, so in an older round its postponement is
# stale: the attempt then waits only for the sites that have not answered.
POSTPONEMENT_TIMEOUT_MS = 5000.0


class Progress:
    def __init__(self, active: dict[int, Attempt], caller: Caller) -> None:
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

    def _find_round(self, request: Request) -> Round | None:
        attempt = self._active.get(request.attempt)
        return None if attempt is None else self._caller.rounds.get(attempt.call_id)
