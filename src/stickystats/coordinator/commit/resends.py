"""Decides whether a call that has timed out is resent, or is probably only queued.

In an overload most calls time out although none is lost, and resends would deepen it. So a resend
on a timeout alone takes a token, which is returned if the reply shows that the resend was needed.
Without a token, it needs evidence of a loss. See journal/resends.md.
"""

import math
from dataclasses import dataclass

MAX_TOKEN_COUNT = 4.0
TOKEN_INTERVAL_MS = 4000.0
# Calls of one kind overtake each other, since a site runs several at once.
OVERTAKEN_DURATION_RATIO = 1.5
SILENT_DURATION_RATIO = 4.0
MIN_SILENCE_MS = 1000.0
MAX_SILENCE_MS = 10_000.0


@dataclass(slots=True)
class ResendLimiter:
    """For one kind of call to one site."""

    _token_count: float = MAX_TOKEN_COUNT
    _refill_ms: float = -math.inf
    # Of the latest call whose first transmission was answered.
    _answered_sent_ms: float = -math.inf
    _duration_ms: float = 0.0

    def record_answer(self, sent_ms: float, now_ms: float) -> None:
        self._answered_sent_ms, self._duration_ms = sent_ms, now_ms - sent_ms

    def is_lost(self, sent_ms: float, now_ms: float) -> bool:
        """Return whether the transmission at `sent_ms` is far later than the site's answers are."""
        if sent_ms < self._answered_sent_ms:
            return now_ms - sent_ms >= OVERTAKEN_DURATION_RATIO * self._duration_ms
        silence_ms = max(SILENT_DURATION_RATIO * self._duration_ms, MIN_SILENCE_MS)
        return now_ms - sent_ms >= min(silence_ms, MAX_SILENCE_MS)

    def take_token(self, now_ms: float) -> bool:
        self.add_tokens((now_ms - self._refill_ms) / TOKEN_INTERVAL_MS)
        self._refill_ms = now_ms
        has_token = self._token_count >= 1
        self._token_count -= has_token
        return has_token

    def add_tokens(self, count: float) -> None:
        self._token_count = min(self._token_count + count, MAX_TOKEN_COUNT)
