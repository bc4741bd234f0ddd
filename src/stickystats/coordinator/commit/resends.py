"""Decides whether a call that has timed out is resent, or is probably only queued.

In an overload most calls time out although none is lost, and resends would deepen it. So a resend
on a timeout alone takes a token, which is returned if the reply shows that the resend was needed.
Without a token, it needs evidence of a loss. See journal/resends.md.
"""

import math
from dataclasses import dataclass

MAX_TOKEN_COUNT = 4.0
TOKEN_INTERVAL_MS = 4000.0
# Calls of one kind overtake each other, since a site's replicas each run several at once.
OVERTAKEN_DURATION_RATIO = 1.5
SILENT_DURATION_RATIO = 4.0
MIN_SILENCE_MS = 1000.0
MAX_WAIT_MS = 10_000.0
PEAK_DECAY_TIME_MS = 10_000.0


@dataclass(slots=True)
class ResendLimiter:
    """For one kind of call to one site."""

    _token_count: float = MAX_TOKEN_COUNT
    _refill_ms: float = -math.inf
    # Of the calls whose first transmission was answered.
    _answered_sent_ms: float = -math.inf  # The latest that was sent.
    _answer_ms: float = -math.inf
    _peak_duration_ms: float = 0.0  # At `_answer_ms`.
    _backlog_end_ms: float = -math.inf

    def record_answer(self, sent_ms: float, now_ms: float) -> None:
        duration_ms = min(now_ms - sent_ms, MAX_WAIT_MS)
        self._peak_duration_ms = max(self._get_peak_duration_ms(now_ms), duration_ms)
        self._backlog_end_ms = now_ms + duration_ms * (duration_ms >= MIN_SILENCE_MS)
        self._answered_sent_ms, self._answer_ms = max(self._answered_sent_ms, sent_ms), now_ms

    def is_lost(self, sent_ms: float, now_ms: float) -> bool:
        """Return whether the transmission at `sent_ms` is far later than the site's answers are."""
        peak_ms = self._get_peak_duration_ms(now_ms)
        if sent_ms < self._answered_sent_ms:
            return now_ms - sent_ms >= min(OVERTAKEN_DURATION_RATIO * peak_ms, MAX_WAIT_MS)
        # While the site answers earlier calls, this one is queued behind them.
        silence_ms = now_ms - max(sent_ms, self._answer_ms)
        return silence_ms >= min(max(SILENT_DURATION_RATIO * peak_ms, MIN_SILENCE_MS), MAX_WAIT_MS)

    def _get_peak_duration_ms(self, now_ms: float) -> float:
        return self._peak_duration_ms * math.exp((self._answer_ms - now_ms) / PEAK_DECAY_TIME_MS)

    def take_token(self, now_ms: float) -> bool:
        """Return False during a backlog, in which every call times out."""
        self.add_tokens((now_ms - self._refill_ms) / TOKEN_INTERVAL_MS)
        self._refill_ms = now_ms
        has_token = self._token_count >= 1 and now_ms >= self._backlog_end_ms
        self._token_count -= has_token
        return has_token

    def add_tokens(self, count: float) -> None:
        self._token_count = min(self._token_count + count, MAX_TOKEN_COUNT)
